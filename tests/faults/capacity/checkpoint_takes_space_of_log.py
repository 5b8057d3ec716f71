"""The checkpoint of other servers' rows fills a small disk, so that the server's own writes fail.

Promise: docs/storage.md, "Checkpoint".
Trigger: the data directory has 4 MiB, and a peer writes rows that compress to 9 MiB.
Expected: every own write succeeds, the node routes all rows and warns, and the warning ends after the rows are deleted.
--control leaves out the peer's rows.
"""

# case: fixed K27

import secrets

from disks import mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

fleet = Fleet(2)
peer, node = fleet.nodes
mount_tmpfs(node.data_directory, "4m")


def has_warning() -> bool:
    return any("checkpoint" in warning for warning in node.get_json("/v1/status")["warnings"])


def create_upserts(prefix: str, row_count: int) -> list[dict]:
    return [
        make_upsert(f"{prefix}-{index}", prefix, metadata={"key": secrets.token_hex(450)}) for index in range(row_count)
    ]


with fleet:
    statuses = []
    for batch in range(20):
        if not IS_CONTROL:
            peer.commit_changes(create_upserts(f"peer{batch}", 1000))
            wait_until(lambda app=f"peer{batch}": node.get_route_ids(app), 20, "the peer's routes")
        statuses.append(
            node.send_request("POST", "/v1/transactions", {"changes": create_upserts(f"own{batch}", 40)})[0]
        )
    if not IS_CONTROL:
        wait_until(has_warning, 20, "the warning")
        assert peer.send_request("PUT", "/v1/instances", {"instances": []})[0] == 200
        wait_until(lambda: not has_warning(), 70, "the end of the warning")
    report_result(set(statuses) != {200}, f"the statuses of the node's writes: {statuses}")
