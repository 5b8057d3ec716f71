"""A revert routes an instance that was shut down and stopped after the revert's check of it.

Promises: the brief (a node that has seen a stop never routes to the instance); docs/health.md: a row that becomes
`running` is unroutable unless its check passes.
Trigger: a release has drained web-1 and web-2, whose checks have an interval of 30 s. web-2 hangs. The operator reverts
the release. 1 s later the orchestrator shuts web-1 down and stops its row, and starts an instance of another app.
Both writes are acknowledged.
Expected: web-1 is not routed afterwards.
Observed: the revert waits 3 s for web-2, is planned again with the earlier pass of web-1, and undoes both writes.
--control lets web-2 answer.
"""

# case: fixed K1312

import time
from concurrent.futures import ThreadPoolExecutor

from api_helpers import Instance
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import sample_values

CHECK = {"type": "http", "path": "/health", "interval_seconds": 30}
instances = {"web-1": Instance("127.2.0.1", 9000), "web-2": Instance("127.2.0.2", 9000)}


def write_rows(state: str) -> int:
    return owner.commit_changes(
        [make_upsert(row_id, "web", state, address=it.address, check=CHECK) for row_id, it in instances.items()]
    )


with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    write_rows("running")
    wait_until(lambda: len(observer.get_route_ids("web")) == 2, 10, "both instances are routed")
    version = write_rows("running")
    write_rows("draining")
    instances["web-2"].delay_s = 0 if IS_CONTROL else 60
    with ThreadPoolExecutor(1) as executor:
        revert = executor.submit(owner.send_request, "POST", "/v1/revert", {"to_version": version})
        time.sleep(1)
        instances["web-1"].close()
        run_checked(owner, "stop", "web-1", "--wait")
        owner.commit_changes([make_upsert("api-1", "api")])
        samples = sample_values(lambda: observer.get_route_ids("web"), 40, 0.01)
        assert revert.result()[0] == 200, revert.result()
    report_result(
        any("web-1" in route_ids for _, route_ids in samples),
        f"routes of web by seconds after the stop: {samples}; routes of api: {observer.get_route_ids('api')}",
    )
