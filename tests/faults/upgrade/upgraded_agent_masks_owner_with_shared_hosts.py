"""K1222: an upgraded agent masks, for good, an owner whose rows 0.4.0 has admitted and that take a sixteenth of its space.

Promise (docs/quarantine.md#write-limits): receivers store what owners have admitted. (docs/runbook.md): an upgrade keeps
every row.
Trigger: in a fleet of 0.4.0 with tables on file systems of 64 MiB, one server has 20,000 instances of one app, which
all list the same 32 hosts. The other agent is upgraded. The owner then starts one more instance.
Expected: the upgraded agent routes that instance, fresh.
Got: it refuses the transaction for "table space" and masks the owner, whose 20,000 routes are stale from then on.
Cause: `get_storage_budget` charges every host of every row, although the index stores each of the 32 once.
--join upgrades both agents, writes nothing, and replaces the observer's disk. It cannot load the owner's rows again.
--control gives the hosts to the first row only.
"""

# case: fixed K1222
# case: fixed K1222 -- --join

import os
import signal
import sys
from pathlib import Path

import harness
from disks import mount_table_file_system, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

HOSTS = [f"customer-{index}.shops.example.com" for index in range(32)]
NEW_PROGRAM, harness.ZROUTE = harness.ZROUTE, Path(os.environ["ZROUTE_0_4_0_BIN_DIR"]) / "zroute"
HAS_JOIN = "--join" in sys.argv

fleet = Fleet(2)
owner, observer = fleet.nodes
for node in fleet.nodes:
    mount_table_file_system(node, "64m")
with fleet:
    for start in range(0, 20_000, 5000):
        owner.commit_changes(
            [
                make_upsert(f"vm-{index}", "storefront", hosts=[] if IS_CONTROL and index else HOSTS)
                for index in range(start, start + 5000)
            ]
        )
    fleet.wait_for_equal_digests(30)
    harness.ZROUTE = NEW_PROGRAM
    for node in fleet.nodes if HAS_JOIN else [observer]:
        node.kill(signal.SIGTERM)
        node.start()
        wait_until(lambda node=node: node.is_ready() and node.get_route_ids("storefront"), 30, "the agent is ready")
    if HAS_JOIN:
        replace_disk(observer, None)
        observer.start()
    else:
        owner.commit_changes([make_upsert("vm-new", "storefront", hosts=HOSTS)])
    path = f"/v1/routes/storefront?id={'vm-0' if HAS_JOIN else 'vm-new'}"
    is_routed = is_true_within(lambda: b'"vm-' in observer.send_request("GET", path)[1], 15)
    report_result(
        not is_routed,
        f"lookup: {observer.send_request('GET', '/v1/routes/storefront?limit=1')[0]}; "
        f"table: {observer.table_path.stat().st_blocks >> 11} MiB; {observer.get_json('/v1/status')['warnings']}",
    )
