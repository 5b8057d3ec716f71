"""A mute that was set before the upgrade is not recovered after a disk loss, so the muted owner is routed again.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers"; CHANGELOG.md (0.3.0).
Trigger: a server mutes an owner on 0.2.0. The fleet is upgraded, and the server then loses its disk while its peers run.
Expected: the server still has no route to the muted owner.
--control sets the mute after the upgrade.
"""

# case: fixed K322

import os
import signal
import time
from pathlib import Path

import harness
from disks import replace_disk
from harness import BIN_DIRECTORY, IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked

harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        run_checked(observer, "mute", owner.name)
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    if IS_CONTROL:
        run_checked(observer, "mute", owner.name)
    wait_until(lambda: observer.get_route_ids("web") == [], 10, "the mute is in effect after the upgrade")
    time.sleep(3)
    replace_disk(observer, None)
    observer.start()
    wait_until(observer.is_ready, 40)
    time.sleep(2)
    routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
report_result(routes != [], f"routes to the muted owner after the disk loss: {routes}; warnings: {warnings}")
