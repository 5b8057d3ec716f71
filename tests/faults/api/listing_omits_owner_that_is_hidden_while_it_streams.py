"""A listing that ends regularly lacks an owner's rows, and `Zroute-Missing-Owners` does not name that owner.

Promise: docs/api.md (the header names the owners that are left out, such as masked and muted ones, and a stream that the
agent cannot complete never ends regularly).
Trigger: a client reads a listing of 12 MB slowly. After the header, an operator mutes an owner whose rows come later.
Expected: the listing has that owner's row, names the owner, or breaks.
--control omits the mute.
"""

# case: fixed U3

import http.client
import json
import time

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result

LARGE_ROW_COUNT = 10_000

with Fleet(2) as fleet:
    observer, owner = fleet.nodes
    metadata = {"labels": "x" * 1000}
    observer.commit_changes([make_upsert(f"job-{index}", "job", metadata=metadata) for index in range(LARGE_ROW_COUNT)])
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    connection = http.client.HTTPConnection(observer.ip, API_PORT, timeout=10)
    connection.request("GET", "/v1/instances")
    response = connection.getresponse()
    time.sleep(0.5)
    if not IS_CONTROL:
        assert observer.send_request("PUT", f"/v1/members/{owner.name}/mute")[0] == 204
    try:
        rows = [json.loads(line) for line in response.read().splitlines()]
    except (OSError, http.client.IncompleteRead):
        report_result(False, "the listing broke")
    missing_owners = response.getheader("Zroute-Missing-Owners", "")
    owners = sorted({row["node"] for row in rows})
report_result(
    owner.name not in owners and owner.name not in missing_owners,
    f"{len(rows)} of {LARGE_ROW_COUNT + 1} rows, of the owners {owners}; Zroute-Missing-Owners: {missing_owners!r}",
)
