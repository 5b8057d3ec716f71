"""A backup of 0.2.0 keeps a lifted mute if the last holder of the mutes returns after the start.

Promise: docs/runbook.md (Lost disk): mutes are recovered "also from one that returns after its start".
Trigger: on 0.2.0, a server is backed up during a mute, which is then lifted. After the upgrade the backup is restored
while one peer is paused and the others restart. With --delete-tables they lose their tables, so that peer is the last holder.
Expected: within 10 s of that peer's return the server routes to the owner.
--control repeats the unmute after the upgrade.
"""

# case: fixed K485
# case: fixed K485 -- --delete-tables

import os
import signal
import sys
import time
from pathlib import Path

import harness
from disks import create_backup, replace_disk
from harness import BIN_DIRECTORY, IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
with Fleet(4) as fleet:
    owner, observer, holder, seed = fleet.nodes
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
    if IS_CONTROL:
        run_checked(observer, "unmute", owner.name)
    time.sleep(2)
    replace_disk(observer, backup)
    (observer.data_directory / "members.json").unlink()
    holder.pause()
    owner.kill()
    seed.kill()
    if "--delete-tables" in sys.argv:
        owner.table_path.unlink()
        seed.table_path.unlink()
    owner.start([seed])
    seed.start([owner])
    observer.start([owner, seed])
    wait_until(observer.is_ready, 40, "the start ends")
    time.sleep(1)
    holder.resume()
    is_routed = is_true_within(lambda: observer.get_route_ids("web") == ["web-1"], 10)
    routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
report_result(not is_routed, f"fresh routes after the holder's return: {routes}; warnings: {warnings}")
