"""The example proxy holds a canary's requests for the orchestrator, although a healthy instance runs.

Promise: docs/recipes.md#canary: "While a canary starts, the other instances take its requests." PROXY-2.
Trigger: v1 runs, and the canary is suspended. The orchestrator takes 3 s to answer a start, as one does that resumes
the machine before it answers.
Expected: as in 0.4.0, v1 answers each request at once.
Got: each request of the canary's share waits 3 s, and sends a start of its own. If the orchestrator hangs, each waits
10 s for every suspended canary, up to 40 s, for as long as it hangs.
Cause: `wake_app` in the example proxy awaits the start's response before it looks for a route of `awaited`.
--hang has an orchestrator that never answers, and two canaries.
--control has an orchestrator that answers at once.
"""

# case: fixed K1202
# case: fixed K1202 -- --hang

import sys
from concurrent.futures import ThreadPoolExecutor

from connectors_support import get_address, start_backend
from example_proxy import START_URL, send_proxy_request, start_example_proxy, start_orchestrator
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

HANGS = "--hang" in sys.argv
REQUEST_COUNT, MAX_DURATION_S = 200, 2

with Fleet(2, ["nrt"]) as fleet:
    edge, worker = fleet.nodes
    start_backend()
    start_orchestrator(fleet, response_delay_s=0 if IS_CONTROL else 3600 if HANGS else 3)
    rows = [make_upsert("main", "web", address=get_address(0), metadata={"release": "v1"})]
    for index in range(1, 3 if HANGS else 2):
        rows += [make_upsert(f"c{index}", "web", "suspended", address=get_address(index), metadata={"release": "v2"})]
    worker.commit_changes(rows)
    run_checked(worker, "wait")
    start_example_proxy(edge, "--start-url", START_URL, "--split", "release:v2:5")

    with ThreadPoolExecutor(4 if not HANGS else 32) as pool:
        responses = list(pool.map(send_proxy_request, ["web"] * REQUEST_COUNT))
    assert all(response.status == 200 for response in responses), "a request has failed"
    durations_s = [response.end_time - response.start_time for response in responses]
    slow_count = sum(duration_s > MAX_DURATION_S for duration_s in durations_s)
    report_result(
        slow_count > 0,
        f"{slow_count} of {REQUEST_COUNT} requests took over {MAX_DURATION_S} s, and one {max(durations_s):.2f} s",
    )
