"""A start with another `region` discards the agent's own valid table, and with it the only copy of acknowledged writes.

Promise: P1, P2, P6, docs/guarantees.md, docs/storage.md (with an old directory the rows are recovered from the table);
docs/configuration.md ("A server that restarts in another region keeps its rows").
Trigger: during a cut the owner stops web-1 and starts web-2. Its agent restarts from a backup, with a corrected region
name.
Expected: every node routes only web-2, as the table in shared memory has both writes.
Got: every node routes the stopped web-1 as fresh, and web-2 is lost.
--control keeps the region.
"""

# case: fixed K4

import shutil

from disks import replace_directory
from harness import IS_CONTROL, Fleet, make_upsert, report_result

with Fleet(3) as fleet:
    owner = fleet.nodes[1]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)
    shutil.copytree(owner.data_directory, fleet.directory / "backup", ignore=shutil.ignore_patterns("*.tmp"))
    fleet.cut_network([owner])
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    assert owner.get_route_ids("web") == ["web-2"]
    owner.kill()
    replace_directory(owner.data_directory, fleet.directory / "backup")
    fleet.heal_network()
    if not IS_CONTROL:
        owner.region = "syd2"
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "all nodes are ready")
    fleet.wait_for_equal_digests(20)
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 20)
    routes = [node.get_route_ids("web") for node in fleet.nodes]
    report_result(routes != [["web-2"]] * 3, f"fresh routes on each node: {routes}")
