"""After a start from a backup beside a cut-off holder of later changes, the history has no gap and a revert succeeds.

Promises: docs/api.md (History and revert): the history has a gap "where this agent may lack changes", and with
`before_actor` "any earlier gap gets that 409".
Trigger: the actor `faulty` stops web-1, which only one peer receives. The owner's host then reboots with a backup from
before that stop, while that peer is cut off. --control leaves the peer reachable.
Expected: a gap and 409 `history_too_short`, as in the control.
Got: no gap, and `Reverted 0 instances` with exit status 0. The stop returns with the peer.
"""

# case: fixed K1036

import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, run_checked
from partitions import isolate_holder, isolate_lagging_peer
from polling import is_true_within

with Fleet(3) as fleet:
    owner, holder, lagging_peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    isolate_lagging_peer(fleet, lagging_peer)
    backup = create_backup(owner)
    run_checked(owner, "stop", "web-1", "--actor", "faulty", "--wait", "--allow-unreachable", "1")
    replace_disk(owner, backup)
    owner.simulate_reboot()
    if IS_CONTROL:
        fleet.heal_network()
    else:
        isolate_holder(fleet, holder)
    owner.start()
    wait_until(owner.is_ready, 40, f"{owner.name} is ready")
    time.sleep(1)
    has_gap = b'"gap"' in owner.send_request("GET", f"/v1/history?node={owner.name}")[1]
    result = owner.run_cli("revert", "--before-actor", "faulty")
    fleet.heal_network()
    is_true_within(lambda: get_states(owner, "web") == {"web-1": "stopped"}, 25)
    report_result(
        result.returncode == 0 and get_states(owner, "web") == {"web-1": "stopped"},
        f"has_gap: {has_gap}; the revert exited with {result.returncode}: {(result.stdout + result.stderr)[:60].strip()!r}; "
        f"after the heal the rows are {get_states(owner, 'web')}",
    )
