"""A server that returns with a lost disk and another `region` makes every peer delete its rows before it recovers them.

Promise: P1, docs/guarantees.md, docs/runbook.md, docs/storage.md (after an old or empty disk the owner recovers what
its peers hold), P2, P6.
Trigger: a server dies, and is started again under its name with an empty disk and another region, as when a host is
rebuilt at another site. All peers stay up and connected, 80 to 280 ms away. With --old-disk it starts from a backup.
Expected: it recovers its 500 rows, and the stopped instance stays unrouted.
Got: the rows are gone from every server. With --old-disk every server routes to the instance that it has shown stopped.
--control keeps the region name, with the same delays.
"""

# case: fixed K4
# case: fixed K4 -- --old-disk

import os
import shutil
import sys
import time

from delayed_network import DelayedNetwork
from disks import delete_state
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_answers

ROW_COUNT = 500
RTTS_MS = {
    ("nrt", "syd"): 100,
    ("nrt", "iad"): 150,
    ("syd", "iad"): 200,
    ("fra", "nrt"): 220,
    ("fra", "syd"): 280,
    ("fra", "iad"): 80,
}

network, fleet = DelayedNetwork(), Fleet(6)
network.set_region_rtts(fleet.nodes, RTTS_MS)
with fleet:
    owner, backup = fleet.nodes[5], fleet.directory / "backup"
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web")])
    time.sleep(2)
    shutil.copytree(owner.data_directory, backup)
    owner.commit_changes(
        [make_upsert(f"api-{index}", "api", metadata={"image": os.urandom(64).hex()}) for index in range(ROW_COUNT - 2)]
    )
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_all(
        lambda node: node.get_route_ids("web") == ["web-2"] and len(node.get_rows() or {}) == ROW_COUNT, 20
    )
    owner.kill()
    time.sleep(10)
    delete_state(owner)
    if "--old-disk" in sys.argv:
        shutil.copytree(backup, owner.data_directory)
    owner.region = "fra"
    network.set_region_rtts(fleet.nodes, RTTS_MS)
    if "--control" in sys.argv:
        owner.region = "iad"
    owner.start()
    wait_until(lambda: not owner.is_running() or owner.is_ready(), 40, "the owner is ready or has refused to start")
    time.sleep(10)
    nodes = [node for node in fleet.nodes if node.is_running()]
    row_counts, answers = [node.get_json("/v1/status")["row_count"] for node in nodes], get_answers(nodes, "web")
    report_result(
        min(row_counts) < ROW_COUNT or any("web-1" in (answer or []) for answer in answers.values()),
        f"row counts {row_counts}, expected {ROW_COUNT}; routes {answers}, where web-1 has stopped",
    )
