"""The peer that holds an outdated link record gives fresh empty answers for a running instance when it returns.

Promises: G2; README.md (K163: "with stale answers"); the fix of K411.
Trigger: K163. An owner starts once with its clock ahead, seen by one peer only, and then reboots with the correct clock
and writes web-1. That peer returns while the owner pauses for 3.5 s.
Expected: that peer routes to web-1 or gives stale answers.
--control gives the first start the correct clock.
"""

# case: fixed K483

import contextlib
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from lifecycle import make_clock_prefix
from partitions import isolate_holder

with Fleet(4) as fleet:
    observer, _, witness, owner = fleet.nodes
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
    wait_until(lambda: witness.get_route_ids("web") is None, 20, "the isolated peer is stale")

    owner.pause()
    fleet.heal_network()
    heal_time, answers = time.monotonic(), []
    while (elapsed_s := time.monotonic() - heal_time) < 8:
        if elapsed_s > 3.5:
            owner.resume()
        with contextlib.suppress(*REQUEST_ERRORS):
            routes = witness.get_route_ids("web")
            if not answers or answers[-1][1] != routes:
                answers.append((round(elapsed_s, 2), routes))
        time.sleep(0.005)
report_result(any(routes == [] for _, routes in answers), f"answers by second of the heal (None is stale): {answers}")
