"""The documented rename of a cluster discards every table and checkpoint, and so the only copies of a lost disk's rows.

Promises: P1 ("After an old or empty disk, the owner recovers what its peers hold, also after their reboots") and "A
restarted agent continues from its previous table, so it remembers every row and every stop" (docs/guarantees.md).
Trigger: one of three servers is down with a failed disk, after it has written web-2, stopped web-1 and drained itself.
The operator renames the cluster as docs/configuration.md says: stop all agents and delete their identity.json. The
server then starts from an earlier backup, as in docs/runbook.md (Lost disk). --control takes the same steps with the
same name. --reboot also reboots the hosts, so that only the checkpoints have the rows.
Expected: it recovers web-2, the stop and the drain from its peers.
Got: web-2 and the drain are lost, and every server gives a fresh route to the stopped web-1.
Cause: crates/zroute-proto/src/replicas/saved_state/restore.rs:45 refuses a table with another cluster_id, and
replicas/checkpoint/restore.rs:33 skips the checkpoint's frames of another author. The start then overwrites both.
"""

# case: fixed K1141
# case: fixed K1141 -- --reboot

import signal
import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, get_states, run_checked
from lifecycle import start_nodes

with Fleet(3) as fleet:
    *peers, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    run_checked(owner, "drain", "--wait")
    # The peers' checkpoints are about 1 s behind their tables.
    time.sleep(3)
    replace_disk(owner, backup)
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
        if "--reboot" in sys.argv and node is not owner:
            node.simulate_reboot()
        (node.data_directory / "identity.json").unlink()
        node.extra_arguments = [] if IS_CONTROL else ["--cluster", "production"]
    start_nodes(*peers)
    start_nodes(owner)
    fleet.wait_for_equal_digests(20)
    states, is_drained = get_states(owner, "web"), owner.get_json("/v1/status")["drained"]
    report_result(
        states != {"web-1": "stopped", "web-2": "running"} or not is_drained,
        f"the rows are {states}, drained is {is_drained}, and the answers are {get_answers(fleet.nodes, 'web')}",
    )
