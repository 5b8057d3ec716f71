"""`zroute stop` reads each row and later writes the whole copy back, which undoes writes acknowledged in between.

Promises: docs/cli.md (`stop ID...` is one transaction), P1, docs/guarantees.md (an acknowledged change is saved).
Trigger: while `zroute stop` runs for 200 ids, the orchestrator gives the first row another address and release, and
deletes the second. --control makes those writes after the command has ended.
Expected, in either order of the two: the first row has the new address, and the second stays deleted.
Got: the old address and metadata return on every server, and so does the deleted row.
"""

# case: fixed K79

import subprocess

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result
from inspection import get_metric

RESPONSE_SERIES = 'zroute_http_responses_total{status="200"}'
ROUND_COUNT = 5
ids = [f"web-{index}" for index in range(200)]
losses = []
with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    for _ in range(ROUND_COUNT):
        owner.commit_changes([make_upsert(row_id, "web", metadata={"release": "v1"}) for row_id in ids])
        response_count = get_metric(owner, RESPONSE_SERIES)
        command = subprocess.Popen(
            [ZROUTE, "stop", *ids, "--api-addr", f"{owner.ip}:{API_PORT}"], stdout=subprocess.DEVNULL
        )
        if IS_CONTROL:
            command.wait(60)
        # Each scrape adds one response, so a larger excess means that the command has sent its first requests.
        for scrape_count in range(1, 100_000):
            if command.poll() is not None or get_metric(owner, RESPONSE_SERIES) > response_count + scrape_count + 5:
                break
        owner.commit_changes(
            [
                make_upsert(ids[0], "web", address="127.0.0.3:9090", metadata={"release": "v2"}),
                {"op": "delete", "id": ids[1]},
            ]
        )
        command.wait(60)
        fleet.wait_for_equal_digests(20)
        rows = peer.get_rows()
        address, is_restored = rows[owner.name, ids[0]]["address"], (owner.name, ids[1]) in rows
        if address != "127.0.0.3:9090" or is_restored:
            losses.append(f"address {address}, deleted row present: {is_restored}")
report_result(bool(losses), f"{len(losses)} of {ROUND_COUNT} rounds undid an acknowledged write: {losses[:1]}")
