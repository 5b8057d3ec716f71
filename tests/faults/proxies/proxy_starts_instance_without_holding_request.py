"""The example proxy starts a suspended instance for a request, and fails that request without waiting for the start.

Promise: docs/recipes.md (Scale to zero), step 3: the request is held until the started instance is a route.
Trigger: the app's only running instance has exited and refuses connections, and its row is not yet stopped. Another
instance is suspended, and starts in 0.3 s.
Expected: 200 from the started instance.
Got: 502 within milliseconds. The wait ends at once, because it counts the failed instance as a route.
--control stops the row of the instance that has exited.
"""

# case: fixed K1062

from connectors_support import get_address, start_backend
from example_proxy import START_URL, send_proxy_request, start_example_proxy, start_orchestrator
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

CLOSED_ADDRESS = "127.2.0.1:1"

with Fleet(2, ["nrt"]) as fleet:
    edge, worker = fleet.nodes
    start_backend()
    started_ids = start_orchestrator(fleet)
    exited_row = make_upsert("web-1", "web", "stopped" if IS_CONTROL else "running", address=CLOSED_ADDRESS)
    worker.commit_changes([exited_row, make_upsert("web-2", "web", "suspended", address=get_address(1))])
    run_checked(worker, "wait")
    start_example_proxy(edge, "--start-url", START_URL)

    response = send_proxy_request("web")
    assert started_ids == ["web-2"], f"the proxy has started {started_ids}, expected web-2"
    report_result(
        response.status != 200,
        f"status {response.status} after {response.end_time - response.start_time:.2f} s: {response.body.strip()!r}",
    )
