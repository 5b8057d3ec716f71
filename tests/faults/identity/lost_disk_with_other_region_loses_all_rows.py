"""If a server returns on an empty disk with another `region`, its peers delete the only copies of its rows during its
recovery.

Promises: P1, docs/runbook.md, docs/storage.md (an agent with the same name recovers its rows from its peers),
docs/guarantees.md.
Trigger: "Lost disk" with a mistyped or corrected region, and a recovery that takes over about 0.1 s: 60,000 rows, or
with
--slow-link 3,000 rows at 1 Mbit/s. The operator then restarts it with the previous region. --control keeps the region.
Expected: all rows are recovered. Got: every server has 0 rows, and `verify` passes.
"""

# case: fixed K4
# case: fixed K4 -- --slow-link

import os
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

HAS_SLOW_LINK = "--slow-link" in sys.argv
ROW_COUNT = 3000 if HAS_SLOW_LINK else 60_000

with Fleet(4) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes(
        [make_upsert(f"web-{index}", "web", metadata={"image": os.urandom(100).hex()}) for index in range(ROW_COUNT)]
    )
    fleet.wait_for_equal_digests(30)
    time.sleep(3)
    replace_disk(owner, None)
    if HAS_SLOW_LINK:
        fleet.drop_packets(peers, [owner], "limit rate over 125 kbytes/second")
    previous_region = owner.region
    if not IS_CONTROL:
        owner.region = "ntr"
    owner.start()
    wait_until(lambda: not owner.is_running() or owner.is_ready(), 60)
    fleet.heal_network()
    time.sleep(3)

    owner.kill()
    owner.region = previous_region
    owner.start()
    wait_until(owner.is_ready, 60)
    has_all_rows = is_true_within(
        lambda: all(node.get_json("/v1/status")["row_count"] == ROW_COUNT for node in fleet.nodes), 20
    )
    row_counts = [node.get_json("/v1/status")["row_count"] for node in fleet.nodes]
    verify_status = owner.run_cli("verify").returncode
report_result(
    not has_all_rows, f"rows on each server: {row_counts}, expected {ROW_COUNT}; verify exits with {verify_status}"
)
