"""A minute after the procedure "Most servers lost", the survivor deletes the only copies of the lost servers' rows.

Promises: P1 ("After an old or empty disk, the owner recovers what its peers hold, also after their reboots");
docs/runbook.md (Dead server): a dead server's rows are kept for `retention`. The procedure names no such loss.
Trigger: a server writes web-2, stops web-1 and drains itself after its backup. Two of three servers lose their disks,
and the third reboots and is started as docs/runbook.md (Most servers lost) says. 70 s later the backup is restored.
--control restores it after 5 s.
Expected: the restored server recovers web-2, the stop and the drain from the survivor.
Got: all three are lost, and both servers give a fresh route to the stopped web-1.
Cause: without members.json the checkpoint's owners are no members, and
crates/zroute-proto/src/replicas/checkpoint/detached.rs:84 deletes such replicas 60 s after the table has turned fresh.
"""

# case: fixed K1150

import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_states, run_checked
from lifecycle import start_nodes

with Fleet(3) as fleet:
    survivor, owner, other = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    run_checked(owner, "drain", "--wait")
    # The survivor's checkpoint is about 1 s behind its table.
    time.sleep(3)
    replace_disk(owner, backup)
    replace_disk(other, None)
    survivor.simulate_reboot()
    (survivor.data_directory / "members.json").unlink()
    survivor.start(bootstrap=True)
    wait_until(survivor.is_ready, 60, "the survivor is ready")
    time.sleep(5 if IS_CONTROL else 70)
    start_nodes(owner)
    states, is_drained = get_states(owner, "web"), owner.get_json("/v1/status")["drained"]
    answers = get_answers([survivor, owner], "web")
    report_result(
        states != {"web-1": "stopped", "web-2": "running"} or not is_drained,
        f"the rows are {states}, drained is {is_drained}, and the answers are {answers}",
    )
