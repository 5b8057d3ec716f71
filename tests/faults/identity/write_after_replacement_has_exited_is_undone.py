"""A replaced server's write is undone although it is acknowledged after the heal and after its replacement has exited.

Promises: P1, P6, docs/guarantees.md. All clocks are correct, and no disk or table is lost.
Trigger: a server is cut off, and its name starts on another host, which writes web-1. The cut heals, and the
replacement exits as documented. A client then stops web-1 on the original.
--same-boot gives both processes one boot ID, as in two containers, so that the stopped instance is also routed again.
--during-cut ends the replacement and writes the stop before the heal.
Expected: web-1 stays stopped.
--control writes the stop 10 s after the exit.
"""

# case: fixed K18
# case: fixed K18 -- --same-boot
# case: fixed K18 -- --during-cut

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead

with Fleet(3) as fleet:
    *peers, original = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    replacement = fleet.add_node("replacement", original.region)
    if "--same-boot" not in sys.argv:
        replacement.simulate_reboot()
    replacement.name = original.name
    fleet.cut_network([original])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    replacement.start(peers)
    wait_until(replacement.is_ready, 40, "the replacement is ready")
    replacement.commit_changes([make_upsert("web-1", "web", metadata={"host": "replacement"})])
    time.sleep(0.3)

    if "--during-cut" in sys.argv:
        replacement.kill()
    else:
        fleet.heal_network()
        wait_until(lambda: not replacement.is_running(), 40, "the replacement exits")
        replacement.kill()
    time.sleep(10 if IS_CONTROL else 0.1)
    original.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.heal_network()
    time.sleep(5)
    fleet.wait_for_equal_digests(30)
    rows = [node.get_rows()[original.name, "web-1"] for node in (original, *peers)]
    states = [(row["state"], row["routable"]) for row in rows]
report_result(any(state != "stopped" for state, _ in states), f"web-1 on each server as (state, routable): {states}")
