"""After a disk loss with the clock behind, a stopped instance is routed while the holder of its stop is down.

Promise: docs/guarantees.md, "Conflicts". Earlier rows are conflicts until every member has answered, and steps of the wall
clock have no effect.
Trigger: one peer has missed the start of web-2, a second has only that start, and a third also has its stop. The owner
starts with an empty disk and a clock that is a day behind, beside the first peer. Then the second returns.
Expected: web-2 is no route.
Got: it is a fresh route until the third peer returns.
--unknown-writer lets the first peer miss all of the owner's writes. --control leaves the clock unchanged.
"""

# case: fixed K800
# case: fixed K800 -- --unknown-writer

import sys

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_states
from lifecycle import make_clock_prefix, restart_node
from partitions import isolate_lagging_peer
from polling import is_true_within

with Fleet(4, ["nrt"]) as fleet:
    owner, start_holder, stop_holder, lagging_peer = fleet.nodes
    if "--unknown-writer" not in sys.argv:
        owner.commit_changes([make_upsert("web-1", "web")])
    isolate_lagging_peer(fleet, lagging_peer)
    for state, holder in (("running", start_holder), ("stopped", stop_holder)):
        owner.commit_changes([make_upsert("web-2", "web", state)])
        wait_until(lambda holder=holder, state=state: get_states(holder, "web").get("web-2") == state, 20, state)
        holder.kill()
    lose_disk_and_table(owner)
    fleet.heal_network()
    owner.command_prefix = make_clock_prefix(0 if IS_CONTROL else -86400)
    restart_node(owner)
    start_holder.start()
    wait_until(lambda: "web-2" in get_states(owner, "web"), 40, "the owner recovers web-2")
    is_routed = is_true_within(lambda: "web-2" in (owner.get_route_ids("web") or []), 10)
    report_result(is_routed, f"the answers: {get_answers([owner, lagging_peer], 'web')}")
