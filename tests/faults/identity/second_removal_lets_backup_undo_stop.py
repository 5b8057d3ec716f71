"""After two removals of one name, a backup from before the first routes an instance that every server has shown as stopped.

Promises: P6; docs/guarantees.md (the rows "of a removed server that returns from an outdated backup" are unroutable).
Trigger: a backup, a stop of `web-1`, a disk loss and a removal. The name starts with an empty disk and writes a row.
Its agent is down, is removed again, and returns with its disk. Then the backup is restored, without a reboot.
--control omits the second removal.
Expected: no server routes to `web-1`.
"""

# case: fixed K352

import shutil
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import restart_node
from polling import is_true_within

with Fleet(4, regions=["nrt"]) as fleet:
    owner, *peers = fleet.nodes

    def remove_owner():
        wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
        time.sleep(1)

    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    backup = shutil.copytree(owner.data_directory, fleet.directory / "backup")
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20, "all show the stop")
    replace_disk(owner, None)
    remove_owner()
    restart_node(owner)
    owner.commit_changes([make_upsert("api-1", "api")])
    fleet.wait_for_all(lambda node: node.get_route_ids("api"), 20, "the write arrives")
    owner.kill()
    if not IS_CONTROL:
        remove_owner()
    restart_node(owner)
    fleet.wait_for_all(lambda node: node.get_route_ids("api"), 20, "the owner returns")
    replace_disk(owner, backup)
    restart_node(owner)
    is_true_within(lambda: all(node.get_route_ids("web") for node in fleet.nodes), 4)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(any(routes.values()), f"fresh routes: {routes}")
