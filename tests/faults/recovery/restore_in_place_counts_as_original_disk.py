"""A backup that is copied over the data directory counts as the original disk, so a stopped instance is routed.

Promises: docs/runbook.md (Lost disk): "The agent recognizes files that were copied"; docs/guarantees.md (an owner on an
old disk routes none of its older rows while the holders of its latest changes are out of reach); P6.
Trigger: one of three servers is cut off and misses a stop. The owner is restored with `cp -a BACKUP/. DIRECTORY`, as a
data directory that is a mount point requires, and starts without its table while the holder is cut off.
--no-birth-times instead takes the runbook's `mv` and `cp -a`, on a file system without birth times (ramfs).
--control takes the runbook's `mv` and `cp -a`.
Expected: the restored rows are conflicts until the holder has answered.
Got: the owner and the lagging peer give a fresh route to the stopped instance until the heal.
Cause: crates/zroute/src/agent/data_directory.rs:165 compares only the birth time of members.json. A copy onto an
existing file keeps that inode, and a file without a birth time is never a copy. rows.log, which is the outdated file,
has no mark.
"""

# case: fixed K1144

import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_states, run_checked
from lifecycle import wait_for_writes
from partitions import isolate_holder
from polling import is_true_within

LACKS_BIRTH_TIMES = "--no-birth-times" in sys.argv and not IS_CONTROL

fleet = Fleet(3, ["nrt"])
owner, lagging_peer, holder = fleet.nodes
backup = fleet.directory / "backup"
if LACKS_BIRTH_TIMES:
    owner.data_directory.mkdir()
    subprocess.run(["mount", "-t", "ramfs", "ramfs", owner.data_directory], check=True)
    owner.data_directory /= "zroute"
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(owner, "wait")
    contacts_path = owner.data_directory / "members.json"
    # The agent saves members.json again while the fleet forms.
    wait_until(lambda: time.time() - contacts_path.stat().st_mtime > 10, 60, "members.json is stable")
    subprocess.run(["cp", "-a", owner.data_directory, backup], check=True)
    fleet.cut_network([lagging_peer])
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: get_states(holder, "web") == {"web-1": "stopped"}, 10, "the holder has the stop")
    owner.kill(signal.SIGTERM)
    owner.table_path.unlink()
    if IS_CONTROL or LACKS_BIRTH_TIMES:
        owner.data_directory.rename(f"{owner.data_directory}.old")
    subprocess.run(["cp", "-a", f"{backup}/.", owner.data_directory], check=True)
    isolate_holder(fleet, holder)
    owner.start()
    wait_for_writes(owner)
    is_routed = is_true_within(lambda: owner.get_route_ids("web") and lagging_peer.get_route_ids("web"), 20)
    report_result(is_routed, f"the answers for the stopped instance: {get_answers([owner, lagging_peer], 'web')}")
