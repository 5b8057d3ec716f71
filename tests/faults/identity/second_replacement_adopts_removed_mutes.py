"""A running replacement adopts the mutes of its removed predecessor, if the name has been removed once before.

Promise: G2; the fix of K410 (late_holder_drops_mutes.py --removed: a removal ends the mutes).
Trigger: a server is removed and replaced. The replacement mutes an owner, and is removed and replaced in turn while one
peer is paused. That peer resumes after the third server is ready, so this is not K361.
Expected: the third server, which has muted nobody, keeps its route to the owner.
--control omits the first removal.
"""

# case: fixed K480

import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within


def replace_server(node: Node, seed: Node) -> None:
    replace_disk(node, None)
    wait_until(lambda: seed.run_cli("member", "remove", node.name).returncode == 0, 30, "the removal")
    node.start([seed])
    wait_until(lambda: node.get_route_ids("web") == ["web-1"], 40, "the replacement routes to the owner")


with Fleet(4) as fleet:
    owner, observer, holder, seed = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        replace_server(observer, seed)
    run_checked(observer, "mute", owner.name)
    time.sleep(1)
    holder.pause()
    replace_server(observer, seed)
    time.sleep(2)
    holder.resume()
    is_muted = is_true_within(lambda: observer.get_route_ids("web") == [], 8)
    time.sleep(2)
    routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
report_result(is_muted, f"fresh routes after the peer's return: {routes}; warnings: {warnings}")
