"""Beside an outdated link record, a new server or an unmute gives fresh empty answers for a running instance.

Promises: G2; README.md (K163: "with stale answers"); the fix of K320.
Trigger: K163. An owner starts once with its clock ahead, seen by one peer only, and then reboots with the correct clock
and writes web-1. While the owner pauses for 5.5 s, that peer returns and a new server joins.
Expected: the observer routes to web-1 or gives stale answers.
--unmute instead lifts an existing server's mute of the owner. --control gives the first start the correct clock.
"""

# case: fixed K411
# case: fixed K411 -- --unmute

import contextlib
import sys
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import make_clock_prefix
from partitions import isolate_holder

IS_UNMUTE = "--unmute" in sys.argv

with Fleet(4) as fleet:
    observer, seed, witness, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    owner.simulate_reboot()
    fleet.cut_network([owner, witness])
    owner.command_prefix += [] if IS_CONTROL else make_clock_prefix(3600)
    # Without its contacts the disk looks restored.
    (owner.data_directory / "members.json").unlink()
    wait_until(lambda: is_dead(witness, owner), 20, "the predecessor's death")
    owner.start([witness])
    wait_until(lambda: not is_dead(witness, owner), 20, "the end of the name check")
    # A start beside one ready peer then waits 3 s for a majority.
    time.sleep(1)
    assert not owner.is_ready()
    owner.simulate_reboot()
    isolate_holder(fleet, witness)
    owner.start([observer])
    wait_until(owner.is_ready, 40)
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: observer.get_route_ids("web") == ["web-1"], 20)
    if IS_UNMUTE:
        run_checked(observer, "mute", owner.name)
    time.sleep(1)

    owner.pause()
    fleet.heal_network()
    pause_start, answers = time.monotonic(), []
    time.sleep(1.5)
    if IS_UNMUTE:
        run_checked(observer, "unmute", owner.name)
    else:
        observer = fleet.add_node("new", seed.region)
        observer.start([seed])
    while (elapsed_s := time.monotonic() - pause_start) < 8:
        if elapsed_s > 5.5:
            owner.resume()
        with contextlib.suppress(*REQUEST_ERRORS):
            routes = observer.get_route_ids("web")
            if not answers or answers[-1][1] != routes:
                answers.append((round(elapsed_s, 2), routes))
        time.sleep(0.01)
report_result(any(routes == [] for _, routes in answers), f"answers by second of the pause (None is stale): {answers}")
