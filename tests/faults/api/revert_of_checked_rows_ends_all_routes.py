"""The runbook's revert of a release with health checks leaves the app without a route, and its wait reports success.

Promise: docs/runbook.md (Bad release), step 3; docs/api.md: a revert writes the rows as they were, in one transaction.
Trigger: a release has replaced v1 with v2 by the documented deploy. v1 is `draining` and still healthy. Both have an
HTTP check whose response takes 0.5 s. The operator runs `zroute revert --before-actor NAME --wait`.
Expected: the app has a route throughout, or at least once the wait has succeeded.
Got: the revert deletes v2 while v1 is unhealthy until its first check, so all servers give fresh empty answers.
--control uses rows without checks.
"""

# case: fixed K1034

import time
from concurrent.futures import ThreadPoolExecutor

from api_helpers import Instance
from harness import IS_CONTROL, Fleet, report_result, wait_until
from inspection import run_checked
from polling import sample_values

CHECK_ARGUMENTS = [] if IS_CONTROL else ["--check-http", "/health", "--check-interval-seconds", "5"]
instances = {"web-v1": Instance("127.2.0.1", 9000), "web-v2": Instance("127.2.0.2", 9000)}
for instance in instances.values():
    instance.delay_s = 0.5


def write_row(row_id: str, state: str, actor: str) -> None:
    arguments = ["--app", "web", "--address", instances[row_id].address, "--state", state, *CHECK_ARGUMENTS]
    run_checked(owner, "put", row_id, *arguments, "--actor", actor, "--wait")


with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    write_row("web-v1", "running", "release-1")
    wait_until(lambda: observer.get_route_ids("web") == ["web-v1"], 10, "v1 is routed")
    write_row("web-v2", "running", "release-2")
    wait_until(lambda: len(observer.get_route_ids("web")) == 2, 10, "v2 is routed")
    write_row("web-v1", "draining", "release-2")

    with ThreadPoolExecutor(1) as executor:
        sampling = executor.submit(sample_values, lambda: observer.get_route_ids("web"), 4, 0.005)
        time.sleep(0.3)
        run_checked(owner, "revert", "--before-actor", "release-2", "--wait")
        route_ids_after_wait = observer.get_route_ids("web")
        samples = sampling.result()
    assert samples[-1][1] == ["web-v1"], f"v1 is not routed at the end: {samples}"
    report_result(
        any(route_ids == [] for _, route_ids in samples),
        f"routes by seconds {samples}; routes when the wait exited with 0: {route_ids_after_wait}",
    )
