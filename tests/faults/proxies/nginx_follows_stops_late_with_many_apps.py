"""With the example's upstreams repeated for 200 apps of 8 instances, nginx misses stops for about 10 s after a reload.

Promise (docs/guarantees.md, docs/proxies.md): with the example settings, a DNS proxy follows stops at most 1.4 s after
its agent, and fails no request while a healthy instance exists.
Trigger: an SRV answer with 8 instances exceeds 512 bytes, so nginx repeats each query over TCP. After a reload
it opens these connections together. Above 128 the agent closes the oldest, before
its query has arrived. The names that failed are repeated together 2 s later, and only about 128 succeed in each round.
Expected: no request that starts over 1.4 s after the agent has acknowledged a stop reaches that instance.
--start reports instead how long a new nginx answers 502. --control has 3 instances for each app, which fit UDP.
An optional argument is the number of apps.
"""

# case: fixed timed K250
# case: fixed timed K250 -- --start

import http.client
import re
import signal
import sys
import time

from connectors_support import (
    APP,
    PROXY_PORTS,
    create_fleet,
    get_address,
    send_request,
    start_backend,
    start_proxy,
    write_instances,
)
from harness import SOURCE_DIRECTORY, report_result, wait_until

MAX_DELAY_S, MAX_START_DURATION_S = 1.4, 3
app_count = next((int(argument) for argument in sys.argv if argument.isdigit()), 200)
instance_count = 3 if "--control" in sys.argv else 8
apps, total_count = [f"app-{index}" for index in range(app_count)], app_count * instance_count
example_text = (SOURCE_DIRECTORY / "examples/nginx/nginx.conf").read_text()
upstreams = re.search(r"upstream checkout \{.*?upstream retry\.checkout \{.*?\}", example_text, re.S)[0]
with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    for index, app in enumerate(apps):
        write_instances(node, range(instance_count * index, instance_count * (index + 1)), app=app)
    replacements = [
        (upstreams, "\n".join(upstreams.replace(APP, app) for app in apps)),
        (f"http://{APP}", "http://$host"),
        (f"http://retry.{APP}", "http://retry.$host"),
    ]
    nginx = start_proxy(fleet, "nginx", replacements, waits_for_route=False)
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS["nginx"], timeout=10)
    start_duration_s = wait_until(
        lambda: all(send_request(connection, host=app).status == 200 for app in apps), 40, "nginx routes every app"
    )
    if "--start" in sys.argv:
        report_result(start_duration_s > MAX_START_DURATION_S, f"nginx routed every app after {start_duration_s:.1f} s")
    time.sleep(2)
    nginx.send_signal(signal.SIGHUP)
    time.sleep(1.5)
    # The first instance of each app stops.
    stopped_addresses = {app: get_address(index * instance_count) for index, app in enumerate(apps)}
    status, body = node.send_request(
        "POST", "/v1/stop", {"ids": [f"i{index}" for index in range(0, total_count, instance_count)]}
    )
    assert status == 200, body
    stop_time, delays = time.monotonic(), dict.fromkeys(apps, 0.0)
    while time.monotonic() < stop_time + 14:
        for app in apps:
            response = send_request(connection, host=app)
            if response.body == stopped_addresses[app]:
                delays[app] = response.start_time - stop_time
    late_count = sum(delay > MAX_DELAY_S for delay in delays.values())
    report_result(
        late_count > 0,
        f"nginx followed the stops of {late_count} of {app_count} apps after over {MAX_DELAY_S} s; "
        f"the longest delay was {max(delays.values()):.1f} s",
    )
