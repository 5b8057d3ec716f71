"""An owner that recovers from peers with full tables gets its rows without their stops, which those peers have
received.

Promises: P1, P6, docs/guarantees.md, docs/guarantees.md ("A row that a full table has unrouted for a stop becomes
`stopped` everywhere").
Trigger: both peers' table file system is full, so two writes wait there. The owner's agent restarts, and a client stops
`web-0`, which the peers' tables have, and `web-2999`, which only a waiting write has. The owner then loses its disk and
table.
--control leaves out the restart.
Expected: no server routes to either instance afterwards.
Got: the owner routes to both until the peers have space. From then on every server routes to `web-2999`.
"""

# case: fixed K153

import json
import time

from disks import fill_file_system, mount_tmpfs, release_file_system, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import sample_values

STOPPED_IDS = ["web-0", "web-2999"]


def make_rows(indexes: range, metadata_length: int) -> list[dict]:
    return [make_upsert(f"web-{index}", "web", metadata={"r": f"{index:0{metadata_length}}"}) for index in indexes]


def get_routed_stops(node) -> list[str]:
    replies = [node.send_request("GET", f"/v1/routes/web?id={row_id}") for row_id in STOPPED_IDS]
    return [route["id"] for status, body in replies if status == 200 for route in json.loads(body)["routes"]]


fleet = Fleet(3)
owner, *peers = fleet.nodes
table_directory = mount_tmpfs(fleet.directory / "tables", "64m")
for peer in peers:
    peer.table_path = table_directory / peer.name
with fleet:
    for start in range(0, 2000, 20):
        owner.commit_changes(make_rows(range(start, start + 20), 10))
    fleet.wait_for_equal_digests(20)
    fill_file_system(table_directory)
    owner.commit_changes(make_rows(range(900), 200))
    owner.commit_changes(make_rows(range(1500, 3000), 200))
    time.sleep(2)
    if not IS_CONTROL:
        restart_node(owner)
    assert owner.run_cli("stop", *STOPPED_IDS).returncode == 0
    time.sleep(3)
    replace_disk(owner, None)
    owner.start()
    wait_until(owner.is_ready, 40, "the owner is ready")
    while_full = sample_values(lambda: [get_routed_stops(node) for node in fleet.nodes], 5, 0.1)
    release_file_system(table_directory)
    with_space = sample_values(lambda: [get_routed_stops(node) for node in fleet.nodes], 12, 0.1)
    print(f"the owner has {len(owner.get_rows())} rows")
report_result(
    any(any(routes) for _, routes in while_full + with_space),
    f"fresh routes to stopped instances on n0 to n2, while full: {while_full}; with space: {with_space}",
)
