"""An agent in a quiet fleet never notices that its checkpoint has been deleted, so a later disk loss loses rows.

Promises: docs/storage.md (Checkpoint): "You may delete its files at any time", and it "is about 1 s behind the table"; P1
("After an old or empty disk, the owner recovers what its peers hold, also after their reboots").
Trigger: the operator deletes the checkpoint of a running agent. No row changes for 70 s. Both agents are then stopped with
SIGTERM and their hosts reboot, and the owner loses its disk. --control deletes nothing.
Expected: the checkpoint is written again within a minute, or at the shutdown, and the owner recovers its row.
Got: no checkpoint and no warning, and the row is lost.
Cause: crates/zroute/src/agent/checkpoint_files.rs:89 notices the deletion only in a write, and an idle recorder issues none.
The write at the shutdown fails, and is not repeated.
"""

# case: fixed K1147

import signal
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states, run_checked
from lifecycle import start_nodes
from polling import is_true_within

with Fleet(2) as fleet:
    holder, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(owner, "wait")
    time.sleep(5)
    for path in [] if IS_CONTROL else holder.data_directory.glob("checkpoint.*"):
        path.unlink()
    has_checkpoint = is_true_within(lambda: any(holder.data_directory.glob("checkpoint.*")), 70)
    time.sleep(3)
    warnings = holder.get_json("/v1/status")["warnings"]
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
        node.simulate_reboot()
    replace_disk(owner, None)
    start_nodes(holder, owner)
    states = get_states(owner, "web")
    report_result(
        states != {"web-1": "running"},
        f"has_checkpoint was {has_checkpoint}, the warnings were {warnings}, and the recovered rows are {states}",
    )
