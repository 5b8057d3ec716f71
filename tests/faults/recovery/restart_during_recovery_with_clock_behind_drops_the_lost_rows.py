"""With the clock behind, one delete and a restart during the recovery make the owner delete all lost rows everywhere.

Promises: after an old disk "the owner recovers what its peers hold" (P1), "except keys that it has written or deleted
since" (crates/zroute-proto/README.md); it may restart any number of times, "also if its clock is behind"
(CHANGELOG.md); clock steps have no effect (docs/guarantees.md).
Trigger: n0 starts from a backup, cut off from the holder n2 and with its clock an hour behind, and a client deletes one
row. It restarts into the healed network, and restarts again while the lost rows arrive over a slow link. Its table
survives both restarts.
Expected: all nodes end with the 5,000 acknowledged rows, which n2 held throughout.
Got: none of them. The delete has moved above the lost versions, and the table keeps that version without its tombstone.

--control leaves out the last restart.
"""

# case: fixed K19

import random
import shutil
import sys
import time

from disks import replace_directory
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from lifecycle import make_clock_prefix, wait_for_writes
from partitions import isolate_holder, isolate_lagging_peer

ROW_COUNT = 5000

with Fleet(3) as fleet:
    owner, lagging_peer, holder = fleet.nodes
    owner.commit_changes([make_upsert("obsolete", "other")])
    isolate_lagging_peer(fleet, lagging_peer)
    owner.kill(15)
    shutil.copytree(owner.data_directory, fleet.directory / "backup")
    # An hour passes after the backup. The host that is restored from it has the backup's time.
    owner.command_prefix = make_clock_prefix(3600)
    owner.start()
    wait_for_writes(owner)
    owner.commit_changes(
        [
            make_upsert(f"web-{index}", "web", metadata={"token": random.randbytes(200).hex()})
            for index in range(ROW_COUNT)
        ]
    )
    wait_until(lambda: len(holder.get_rows("app=web") or {}) == ROW_COUNT, 30, "the holder has the rows")

    owner.kill()
    owner.table_path.unlink()
    replace_directory(owner.data_directory, fleet.directory / "backup")
    owner.command_prefix = []
    isolate_holder(fleet, holder)
    owner.start()
    wait_for_writes(owner)
    assert not owner.get_rows("app=web"), "the owner has recovered too early"
    owner.commit_changes([{"op": "delete", "id": "obsolete"}])
    owner.kill(15)
    fleet.heal_network()
    wait_until(lambda: not is_dead(lagging_peer, holder), 30, "the holder returns")
    fleet.drop_packets(fleet.nodes[1:], [owner], "limit rate over 125 kbytes/second")
    owner.start()
    time.sleep(3)
    assert not owner.get_rows("app=web"), "the recovery has ended before the restart"
    if "--control" not in sys.argv:
        owner.kill(15)
        owner.start()
    fleet.heal_network()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "all nodes are ready")
    fleet.wait_for_equal_digests(40)
    time.sleep(3)
    row_counts = {node.name: len(node.get_rows("app=web")) for node in fleet.nodes}
    report_result(
        set(row_counts.values()) != {ROW_COUNT},
        f"rows of the {ROW_COUNT} that were acknowledged, by node: {row_counts}",
    )
