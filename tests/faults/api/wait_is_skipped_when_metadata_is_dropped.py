"""`--wait` does not wait for a drain that is stored without its new metadata, and names no server.

Promise: docs/cli.md (with `--wait`, a write returns once every server's lookups show it, or names those that may not).
Trigger: the owner's table is at its quota, its peer is paused, and `apply --wait` drains rows with longer metadata.
--control drains them without metadata.
Expected: the output names the paused peer.
Got: exit status 1 at once, with only the message about the metadata.
"""

# case: fixed K651

import json

from disks import mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result

BATCH_SIZE = 2000


def make_batch(index, state, has_metadata=False):
    return [
        make_upsert(f"web-{row}", "web", state, metadata={"reason": f"{row:900}"} if has_metadata else {})
        for row in range(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
    ]


fleet = Fleet(2)
for node in fleet.nodes:
    mount_table_file_system(node, "32m")
with fleet:
    owner, peer = fleet.nodes
    for index in range(20):
        owner.commit_changes(make_batch(index, "running"))
    for index in range(19):
        _, body = owner.send_request("POST", "/v1/transactions", {"changes": make_batch(index, "stopped", True)})
        if b"dropped_metadata_count" in body:
            break
    else:
        raise RuntimeError("no stop exceeded the quota")
    peer.pause()
    rows = json.dumps(make_batch(19, "draining", not IS_CONTROL))
    result = owner.run_cli("apply", "-", "--wait", "--wait-timeout", "2", input=rows)
    output = result.stdout + result.stderr
    assert result.returncode == 1, output
report_result(peer.name not in output, output.strip())
