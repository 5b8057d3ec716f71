"""Requests whose Host headers differ only in letter case start different instances of one suspended app.

Promise: docs/recipes.md (Scale to zero), step 1: all proxies of a region get the same instance. docs/api.md: app names
are folded to lower case.
Trigger: four concurrent requests spell the app's name in different cases. The orchestrator answers after 0.5 s.
Expected: one of the six suspended instances is started.
Got: several, because the key of the pick is the name as the client has spelled it.
--control spells all four in lower case.
"""

# case: fixed K1063

from concurrent.futures import ThreadPoolExecutor

from connectors_support import get_address, start_backend
from example_proxy import START_URL, send_proxy_request, start_example_proxy, start_orchestrator
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

HOSTS = [f"{app.lower() if IS_CONTROL else app}.example.com" for app in ("blog", "Blog", "BLOG", "bLog")]

with Fleet(2, ["nrt"]) as fleet:
    edge, worker = fleet.nodes
    start_backend()
    started_ids = start_orchestrator(fleet, response_delay_s=0.5)
    worker.commit_changes(
        [make_upsert(f"b{index}", "blog", "suspended", address=get_address(index)) for index in range(6)]
    )
    run_checked(worker, "wait")
    start_example_proxy(edge, "--start-url", START_URL, "--domain", "example.com")

    with ThreadPoolExecutor(len(HOSTS)) as executor:
        statuses = [response.status for response in executor.map(send_proxy_request, HOSTS)]
    assert statuses == [200] * len(HOSTS), f"statuses {statuses}, expected 200"
    report_result(len(started_ids) > 1, f"started instances: {sorted(started_ids)}")
