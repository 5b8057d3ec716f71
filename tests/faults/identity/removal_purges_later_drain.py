"""A removal across a cut purges a drain that was acknowledged after it, so a drained server gets traffic again.

Promises: P1; docs/runbook.md (a removal purges no change "that was acknowledged after it").
Trigger: a cut separates the owner and a holder from the remover. The owner is removed, then drained, which the holder shows.
It loses its disk, the cut heals, and it starts again. Its instance is written again, as in the runbook's "Lost disk".
--control omits the removal.
Expected: the owner is still drained.
"""

# case: fixed K351

import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import restart_node
from polling import is_true_within

with Fleet(4, regions=["nrt"]) as fleet:
    owner, holder, remover, other = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    fleet.cut_network([remover, other])
    wait_until(lambda: is_dead(remover, owner), 30, "the remover counts the owner as dead")
    if not IS_CONTROL:
        run_checked(remover, "member", "remove", owner.name)
    run_checked(owner, "drain")
    wait_until(lambda: holder.get_route_ids("web") == [], 20, "the holder shows the drain")
    replace_disk(owner, None)
    wait_until(lambda: is_dead(holder, owner), 30, "the holder counts the owner as dead")
    fleet.heal_network()
    wait_until(lambda: not is_dead(remover, holder) and not is_dead(holder, remover), 30, "the heal")
    time.sleep(4)
    restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    is_true_within(lambda: all(node.get_route_ids("web") for node in fleet.nodes), 4)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(any(routes.values()), f"fresh routes: {routes}")
