"""A backup revives a mute if the server's last mute was lifted before the upgrade.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers".
Trigger: on 0.2.0, a server is backed up during a mute, which is then lifted. After the upgrade the backup is restored.
Expected: the server routes to that owner.
"""

# case: fixed K412

import os
import signal
import time
from pathlib import Path

import harness
from disks import create_backup, replace_disk
from harness import BIN_DIRECTORY, Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(observer, "mute", owner.name)
    backup = create_backup(observer)
    run_checked(observer, "unmute", owner.name)
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    time.sleep(2)
    replace_disk(observer, backup)
    (observer.data_directory / "members.json").unlink()
    observer.start()
    wait_until(observer.is_ready, 40)
    is_routed = is_true_within(lambda: observer.get_route_ids("web") == ["web-1"], 5)
report_result(not is_routed, f"the owner is routed after the restore: {is_routed}")
