"""A stop of 70,000 existing rows, in a body of 1 MiB, gets 413, and the instances stay routed.

Promises: docs/quarantine.md (stops of existing rows pass every limit), docs/api.md (413 is for over 64 MiB or 250,000 changes).
Trigger: each row has 1,000 bytes of metadata, and one `POST /v1/stop` names all of them.
Expected: HTTP 200.
--control gives the rows 10 bytes of metadata.
"""

# case: fixed K141

from harness import IS_CONTROL, Fleet, make_upsert, report_result

IDS = [f"web-{index}" for index in range(70_000)]

with Fleet(1) as fleet:
    (owner,) = fleet.nodes
    metadata = {"config": "x" * (10 if IS_CONTROL else 1000)}
    for start in range(0, len(IDS), 10_000):
        owner.commit_changes([make_upsert(row_id, "web", metadata=metadata) for row_id in IDS[start : start + 10_000]])
    status, body = owner.send_request("POST", "/v1/stop", {"ids": IDS})
report_result(status != 200, f"the stop gets HTTP {status}: {body.decode()}")
