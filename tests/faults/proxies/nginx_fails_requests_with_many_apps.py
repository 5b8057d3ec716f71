"""With the example's upstream repeated for 300 apps, nginx keeps failing requests for healthy apps.

Promise (docs/proxies.md, examples/nginx/nginx.conf): with the example's settings no request fails while a healthy
instance exists.
Trigger: no fault and no change. 300 apps have 4 instances each, and nginx has run for 15 s.
Expected: no failure. Got: 502. nginx sends the queries of all names and targets together, its socket drops responses,
and it removes the servers whose targets timed out.
--control has 3 apps.
"""

# case: fixed timed K67

import http.client
import re
import sys
import time

from connectors_support import (
    APP,
    PROXY_PORTS,
    count_failures,
    create_fleet,
    send_request,
    start_backend,
    start_proxy,
    write_instances,
)
from harness import SOURCE_DIRECTORY, report_result

apps = [f"app-{index}" for index in range(3 if "--control" in sys.argv else 300)]
example_text = (SOURCE_DIRECTORY / "examples/nginx/nginx.conf").read_text()
upstream = re.search(r"upstream checkout \{.*?upstream retry\.checkout \{.*?\}", example_text, re.S)[0]
with create_fleet(["nrt"]) as fleet:
    start_backend()
    for index, app in enumerate(apps):
        write_instances(fleet.nodes[0], range(4 * index, 4 * index + 4), app=app)
    replacements = [
        (upstream, "\n".join(upstream.replace(APP, app) for app in apps)),
        (f"http://{APP}", "http://$host"),
        (f"http://retry.{APP}", "http://retry.$host"),
    ]
    start_proxy(fleet, "nginx", replacements, waits_for_route=False)
    time.sleep(15)
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS["nginx"], timeout=10)
    responses = []
    for _ in range(30):
        responses += [send_request(connection, host=app) for app in apps]
        time.sleep(0.5)
    failures = count_failures(responses)
    assert sum(failures.values()) < len(responses), "nginx routes no request"
    timeout_count = (fleet.directory / "nginx.log").read_text().count("timed out")
    report_result(
        bool(failures), f"failures among {len(responses)} requests: {failures}; DNS timeouts: {timeout_count}"
    )
