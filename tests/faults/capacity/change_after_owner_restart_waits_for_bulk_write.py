"""After an owner's quick restart, a peer keeps or adds fresh routes to instances that have ended. K35 by other triggers.

Promises: docs/protocol.md (the highest version wins in any order of arrival, and a stop never waits for an earlier bulk
write), docs/concepts.md (a fresh answer's routes are running).
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. The row `slot-1` then moves to another
app. With --address it gets another address. With --unknown-row the bulk write starts it, and it is then stopped.
Expected: from 2 s after that write on, the peer has no fresh route of `web` to the old address.
--control omits the restart.
"""

# case: fixed timed K35

import json
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

ROW = make_upsert("slot-1", "web")
IS_ROW_UNKNOWN = "--unknown-row" in sys.argv


def has_outdated_route() -> bool:
    status, body = peer.send_request("GET", "/v1/routes/web")
    return status == 200 and any(route["address"] == ROW["address"] for route in json.loads(body)["routes"])


with Fleet(3, regions=["nrt", "nrt", "syd"]) as fleet:
    owner, neighbor, peer = fleet.nodes
    if IS_ROW_UNKNOWN:
        fleet.cut_network([owner], [peer])
        time.sleep(7)
    owner.commit_changes([make_upsert("job-1", "job") if IS_ROW_UNKNOWN else ROW])
    fleet.wait_for_equal_digests(20)
    fleet.drop_packets([owner, neighbor], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes([ROW, *make_bulk_upserts(10_000, 200)])
    wait_until(lambda: neighbor.get_json("/v1/status")["row_count"] > 10_000, 10, "the neighbor has the bulk write")
    if not IS_CONTROL:
        restart_node(owner)
    change = {"address": "127.0.0.2:9090"} if "--address" in sys.argv else {"app": "admin"}
    owner.commit_changes([{**ROW, **({"state": "stopped"} if IS_ROW_UNKNOWN else change)}])
    samples = sample_values(has_outdated_route, 30)
end_times = [time_s for time_s, _ in samples[1:]] + [30]
has_bug = any(is_outdated and end_s > 2 for (_, is_outdated), end_s in zip(samples, end_times))
report_result(has_bug, f"whether the peer has the outdated fresh route, by time: {samples}")
