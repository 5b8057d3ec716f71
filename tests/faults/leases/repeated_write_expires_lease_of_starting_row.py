"""A repeated write gives a `starting` row the verdict `expired`, although no lease runs in that state.

Promises: docs/health.md (a lease applies while the row is `running`), LEASE-4 (renewals cause no gossip or disk write).
Trigger: a client repeats the write of a `starting` row with a check and `ttl_seconds`, at a third of that time, while
any other lease of the server runs. There is no fault.
Expected: the repetitions take no version, and the history has no expiry.
Got: the first repetition after `ttl_seconds` takes a version, and the history reports the row as `expired`.
Cause: `HealthMonitor::is_still_expired` (zroute-proto/src/writer/monitor.rs) takes each monitored row without a running
lease for an expired one, and `renew_lease` (writer/lease_clock.rs) renews only running rows.
--control writes the row as `running`.
"""

# case: fixed K1103

import json
import time

from api_helpers import Instance
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

TTL_SECONDS = 3

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    instance = Instance("127.0.0.2", 8080)
    row = make_upsert("web-1", "web", "running" if IS_CONTROL else "starting", ttl_seconds=TTL_SECONDS)
    row["check"] = {"type": "tcp", "interval_seconds": 20}
    owner.commit_changes([make_upsert("api-1", "api", ttl_seconds=600), row])
    wait_until(lambda: owner.get_json("/v1/explain/web-1")["instances"][0]["check_passes"], 10, "the check passes")
    versions = set()
    for _ in range(6):
        versions.add(owner.commit_changes([row]))
        time.sleep(TTL_SECONDS / 3)
    history = peer.send_request("GET", "/v1/history?id=web-1")[1].splitlines()
    verdicts = [entry.get("verdict") for entry in map(json.loads, history) if "version" in entry]
    report_result("expired" in verdicts, f"{len(versions) - 1} new versions; the verdicts in the history: {verdicts}")
