"""After an app has scaled to zero, the example proxy starts its canary, which then gets every request.

Promise: docs/recipes.md: the example proxy does all four recipes, and a canary with `--split release:v2:5` gets 5%.
Trigger: an app has one instance of v1 and one of v2. Both are suspended, and v2 is first for the app's key, as it is
for half of such apps.
Expected: v2 gets about 5% of the requests, or none.
Got: the proxy starts only v2. It is then a route, so v1 is never started and v2 gets 100%.
--zero uses a share of 0%.
--control leaves both instances running.
"""

# case: fixed K1061
# case: fixed K1061 -- --zero

import sys

from connectors_support import get_address, start_backend
from example_proxy import START_URL, send_proxy_request, start_example_proxy, start_orchestrator
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

PERCENT = 0 if "--zero" in sys.argv else 5
REQUEST_COUNT, MAX_CANARY_SHARE = 400, 0.15
ADDRESSES = {"web-a": get_address(0), "web-b": get_address(1)}


def write_rows(state: str, canary_id: str | None) -> None:
    releases = {row_id: "v2" if row_id == canary_id else "v1" for row_id in ADDRESSES}
    worker.commit_changes(
        [
            make_upsert(row_id, "web", state, address=address, metadata={"release": releases[row_id]})
            for row_id, address in ADDRESSES.items()
        ]
    )
    run_checked(worker, "wait")


with Fleet(2, ["nrt"]) as fleet:
    edge, worker = fleet.nodes
    start_backend()
    started_ids = start_orchestrator(fleet)
    write_rows("suspended", None)
    canary_id = edge.get_json("/v1/routes/web?startable=true&key=web&limit=1")["routes"][0]["id"]
    write_rows("running" if IS_CONTROL else "suspended", canary_id)
    start_example_proxy(edge, "--start-url", START_URL, "--split", f"release:v2:{PERCENT}")

    responses = [send_proxy_request("web") for _ in range(REQUEST_COUNT)]
    assert all(response.status == 200 for response in responses), "a request has failed"
    canary_count = sum(response.body == ADDRESSES[canary_id] for response in responses)
    report_result(
        canary_count > MAX_CANARY_SHARE * REQUEST_COUNT,
        f"at {PERCENT}% the canary {canary_id} got {canary_count} of {REQUEST_COUNT} requests; started: {started_ids}",
    )
