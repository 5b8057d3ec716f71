"""A server that was taken for dead and replaced undoes its replacement's acknowledged stops when its network returns.

Promises: P6 (a stopped instance is not routed until it is written again), P1, docs/guarantees.md.
Trigger: a server is cut off. "Lost disk" starts its name on another host, and `apply --replace` there stops `old` (with
--delete, deletes it) and adds `new`. The cut heals, and the later process exits as documented.
--control restarts the first host's agent after the other has ended.
Expected: `old` stays unrouted, as in the control.
Got: every server that has shown the stop routes to `old` again, although no client wrote it, and `verify` passes.
"""

# case: fixed K18
# case: fixed K18 -- --delete

import json
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from polling import is_true_within

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("old", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    replacement.simulate_reboot()
    replacement.name = original.name
    fleet.cut_network([original])
    time.sleep(10)

    replacement.start(peers)
    run_checked(replacement, "status", "--wait", "60")
    instances = [make_upsert("new", "web"), *([] if "--delete" in sys.argv else [make_upsert("old", "web", "stopped")])]
    run_checked(replacement, "apply", "--replace", "-", input=json.dumps(instances))
    run_checked(replacement, "verify")
    assert all(peer.get_route_ids("web") == ["new"] for peer in peers)

    if IS_CONTROL:
        replacement.kill()
        original.kill()
        time.sleep(10)
    fleet.heal_network()
    if IS_CONTROL:
        original.start(peers)
    is_routed_again = is_true_within(lambda: any("old" in (peer.get_route_ids("web") or []) for peer in peers), 25)
    time.sleep(3)
    rows = {key[1]: (row["state"], row["routable"]) for key, row in peers[0].get_rows().items()}
    verify_status = peers[0].run_cli("verify").returncode
report_result(is_routed_again, f"a peer's rows as (state, routable): {rows}; verify exits with {verify_status}")
