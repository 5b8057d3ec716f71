"""After another program overwrites rows.log in place, the agent acknowledges writes that no start can read.

Promises: "If another program deletes or replaces the log, one write fails and the next creates it again"
(docs/storage.md); an acknowledged write survives its owner's restart and power loss (P1).
Expected: the writes that were acknowledged after `cp OLD_COPY rows.log` exist after a reboot.
Got: no write fails, and all are lost. The agent compares only the inode, and appends beyond a hole. The start takes the
hole for corruption. The owner is cut off meanwhile, so that no peer can return the rows.

--truncate empties the file instead, as logrotate's copytruncate does. --control replaces it by a rename.
"""

# case: fixed K56
# case: fixed K56 -- --truncate

import shutil
import sys

from harness import Fleet, make_upsert, report_result

with Fleet(3) as fleet:
    owner = fleet.nodes[0]
    log_path, copy_path = owner.data_directory / "rows.log", fleet.directory / "rows.copy"
    owner.commit_changes([make_upsert("first", "web")])
    shutil.copyfile(log_path, copy_path)
    owner.commit_changes([make_upsert("second", "web")])
    fleet.wait_for_equal_digests(20)
    fleet.cut_network([owner])
    if "--control" in sys.argv:
        copy_path.rename(log_path)
    else:
        log_path.write_bytes(b"" if "--truncate" in sys.argv else copy_path.read_bytes())
    acknowledged_ids = [
        f"later-{index}"
        for index in range(10)
        if owner.send_request("POST", "/v1/transactions", {"changes": [make_upsert(f"later-{index}", "web")]})[0] == 200
    ]
    warnings = owner.get_json("/v1/status")["warnings"]
    owner.simulate_reboot()
    fleet.heal_network()
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "all are ready")
    fleet.wait_for_equal_digests(40)
    rows = owner.get_rows()
    lost_ids = [instance_id for instance_id in acknowledged_ids if ("n0", instance_id) not in rows]
    report_result(
        bool(lost_ids),
        f"{len(lost_ids)} of {len(acknowledged_ids)} acknowledged writes are lost; warnings before: {warnings}",
    )
