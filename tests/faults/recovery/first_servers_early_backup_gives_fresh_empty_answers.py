"""The first server, restored from a backup made before others joined, answers fresh and empty for every app of the
fleet.

Promises: "A node that comes back with an old or empty disk catches up before it votes or answers" (docs/guarantees.md);
an empty answer is fresh only if the agent knows that no instance runs (docs/guarantees.md); without a peer, an app
without a live route is stale (docs/concepts.md).
Expected: n0, which has `join` addresses and no `bootstrap`, answers 503 for web while it reaches no peer.
Got: after 3 s it is ready and answers 200 with no route, because the backup's members.json says that it was alone.

--control takes the backup after the others have joined.
"""

# case: fixed K14

import shutil
import sys
import time

from disks import replace_directory
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result


def take_backup() -> None:
    time.sleep(2.5)
    shutil.copytree(
        founder.data_directory, fleet.directory / "backup", dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.tmp")
    )


with Fleet(1) as fleet:
    founder = fleet.nodes[0]
    take_backup()
    for name in ("n1", "n2"):
        fleet.add_node(name, "syd").start([founder])
    fleet.wait_for_all(lambda node: node.is_ready(), 30, "the others join")
    fleet.nodes[1].commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the route spreads")
    if "--control" in sys.argv:
        take_backup()
    founder.simulate_reboot()
    replace_directory(founder.data_directory, fleet.directory / "backup")
    fleet.cut_network([founder])
    founder.start()
    empty_count, deadline = 0, time.monotonic() + 15
    while time.monotonic() < deadline:
        time.sleep(0.1)
        try:
            empty_count += founder.get_route_ids("web") == []
        except REQUEST_ERRORS:
            pass
    report_result(empty_count > 0, f"{empty_count} fresh empty answers for the running app web in 15 s")
