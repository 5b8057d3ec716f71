"""An agent that restarts beside an outdated link record gives fresh empty answers for a running instance.

Promises: G2; README.md (K163: "with stale answers").
Trigger: K163. An owner starts once with its clock ahead, seen by one peer only, and then reboots with the correct clock
and writes web-1. While the owner pauses for 5.5 s, that peer returns and an observer's agent restarts.
Expected: the observer routes to web-1 or gives stale answers.
--correct-clock gives the first start the correct clock.
--control does not restart the observer. --lose-table deletes its table before the restart.
"""

# case: fixed K320

import contextlib
import sys
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix
from partitions import isolate_holder

with Fleet(4) as fleet:
    observer, other_peer, witness, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    owner.simulate_reboot()
    fleet.cut_network([owner, witness])
    owner.command_prefix += [] if "--correct-clock" in sys.argv else make_clock_prefix(3600)
    # Without its contacts the disk looks restored, so the start waits for a quorum.
    (owner.data_directory / "members.json").unlink()
    owner.start([witness])
    time.sleep(10)
    assert not owner.is_ready()
    owner.simulate_reboot()
    isolate_holder(fleet, witness)
    owner.start([observer])
    wait_until(owner.is_ready, 40)
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: observer.get_route_ids("web") == ["web-1"], 20)
    time.sleep(1)

    owner.pause()
    fleet.heal_network()
    pause_start, is_restart_due, answers = time.monotonic(), not IS_CONTROL, []
    while (elapsed_s := time.monotonic() - pause_start) < 8:
        if elapsed_s > 5.5:
            owner.resume()
        with contextlib.suppress(*REQUEST_ERRORS):
            routes = observer.get_route_ids("web")
            if not answers or answers[-1][1] != routes:
                answers.append((round(elapsed_s, 2), routes))
            if routes != ["web-1"] and is_restart_due:
                is_restart_due = False
                observer.kill()
                if "--lose-table" in sys.argv:
                    observer.table_path.unlink()
                observer.start()
        time.sleep(0.01)
assert len(answers) > 1 or "--correct-clock" in sys.argv, "the outdated record has not reached the observer"
report_result(any(routes == [] for _, routes in answers), f"answers by second of the pause (None is stale): {answers}")
