"""A removal that its server has outlived, with its mutes, makes it discard the only copy of them after a disk loss.

Promise (docs/runbook.md, Lost disk): the agent recovers its mutes from its peers, "also from one that returns after its
start", unless all have restarted.
Trigger: a server mutes an owner. Twice it is cut off, is removed, and returns with its disk and the mute. One peer is
paused from before the second cut. The server loses its disk, the other peers restart, and the paused peer resumes.
Expected: the server has no route to the muted owner.
--control omits the second removal. --once omits the first.
"""

# case: fixed K486

import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked


def cut_off_observer(is_removed: bool) -> None:
    fleet.cut_network([observer])
    wait_until(lambda: is_dead(seed, observer), 30, "the death")
    if is_removed:
        wait_until(lambda: seed.run_cli("member", "remove", observer.name).returncode == 0, 30, "the removal")
    time.sleep(1)
    fleet.heal_network()
    wait_until(lambda: seed.get_route_ids("api") == ["api-1"], 30, "the return")
    time.sleep(2)
    assert any("muted" in warning for warning in observer.get_json("/v1/status")["warnings"]), "the mute has ended"


with Fleet(4) as fleet:
    owner, observer, holder, seed = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    observer.commit_changes([make_upsert("api-1", "api")])
    run_checked(observer, "mute", owner.name)
    time.sleep(1)
    if "--once" not in sys.argv:
        cut_off_observer(is_removed=True)
    holder.pause()
    cut_off_observer(is_removed=not IS_CONTROL)
    replace_disk(observer, None)
    for node in (owner, seed):
        node.kill()
    for node in (owner, seed):
        node.start()
    observer.start([seed])
    time.sleep(3)
    holder.resume()
    wait_until(observer.is_ready, 40)
    time.sleep(6)
    routes = observer.get_route_ids("web")
    assert routes is not None, "the table is stale"
report_result(routes != [], f"fresh routes to the muted owner: {routes}")
