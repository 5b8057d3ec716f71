"""With a split, one row that stays `starting` makes the example proxy hold 95% of an app's requests for 10 s.

Promise: PROXY-2; docs/selection.md: a side without a route falls back to the other.
Trigger: the proxy has `--start-url` and `--split release:v2:5`. An app has moved wholly to v2, which runs. A deploy of
v3 then writes `starting`, and that instance never becomes healthy. Nothing is suspended.
Expected: as in 0.4.0, v2 answers each request at once.
Got: every request outside the 5% waits 10 s for each such row, up to 40 s, for as long as the row exists.
Cause: `find_route` waits for the request's own side, and remembers a start that has timed out only for one request.
--control has no `starting` row.
"""

# case: fixed K1203

from concurrent.futures import ThreadPoolExecutor

from connectors_support import get_address, start_backend
from example_proxy import START_URL, send_proxy_request, start_example_proxy, start_orchestrator
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

REQUEST_COUNT, MAX_DURATION_S = 10, 2

with Fleet(2, ["nrt"]) as fleet:
    edge, worker = fleet.nodes
    start_backend()
    start_orchestrator(fleet)
    rows = [make_upsert("web-a", "web", address=get_address(0), metadata={"release": "v2"})]
    if not IS_CONTROL:
        rows.append(make_upsert("web-b", "web", "starting", address=get_address(1), metadata={"release": "v3"}))
    worker.commit_changes(rows)
    run_checked(worker, "wait")
    start_example_proxy(edge, "--start-url", START_URL, "--split", "release:v2:5")

    # The first round may wait for the start. After it, the proxy has seen that start time out.
    for _ in range(2):
        with ThreadPoolExecutor(REQUEST_COUNT) as pool:
            responses = list(pool.map(send_proxy_request, ["web"] * REQUEST_COUNT))
    assert all(response.status == 200 for response in responses), "a request has failed"
    durations_s = [round(response.end_time - response.start_time, 1) for response in responses]
    report_result(max(durations_s) > MAX_DURATION_S, f"seconds of the second round's requests: {durations_s}")
