"""HTTP and DNS lookups take over 5 ms during bulk writes, while their threads wait for a core.

Promise: P4.
Trigger: all threads of the agent share one core, and a client rewrites 100,000 rows three times.
Expected: at most 5 ms for each lookup of another app. Got: tens of milliseconds.
--control writes nothing. Other load on the machine delays lookups too, so only a run on an idle one tells the two apart.
"""

# case: open timed K102

import contextlib
import http.client
import json
import os
import subprocess
import time

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result
from network_clients import query_dns

MAX_LATENCY_S = 0.005

fleet = Fleet(1)
node = fleet.nodes[0]
node.command_prefix = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
with fleet:
    node.commit_changes([make_upsert("web-1", "web")])
    paths = [fleet.directory / f"body-{index}" for index in range(3)]
    for weight, path in enumerate(paths, 1):
        changes = [make_upsert(f"bulk-{index}", "bulk", weight=weight) for index in range(100_000)]
        path.write_text(json.dumps({"changes": changes}))
    connection = http.client.HTTPConnection(node.ip, API_PORT, timeout=60)

    def send_http_lookup() -> None:
        connection.request("GET", "/v1/routes/web")
        connection.getresponse().read()

    def send_dns_lookup() -> None:
        # A timeout is a slow lookup, and its duration is recorded.
        with contextlib.suppress(TimeoutError):
            query_dns(node, "web")

    lookups = {"HTTP": send_http_lookup, "DNS": send_dns_lookup}
    for send_lookup in lookups.values():
        send_lookup()
    max_latencies_s = dict.fromkeys(lookups, 0.0)
    for path in paths:
        # The writer is another process, so that it does not hold this interpreter's lock.
        write_command = [ZROUTE, "apply", path, "--api-addr", f"{node.ip}:{API_PORT}", "--timeout", "100"]
        writer = subprocess.Popen(["sleep", "1"] if IS_CONTROL else write_command, stdout=subprocess.DEVNULL)
        while writer.poll() is None:
            for name, send_lookup in lookups.items():
                start_time = time.monotonic()
                send_lookup()
                max_latencies_s[name] = max(max_latencies_s[name], time.monotonic() - start_time)
            time.sleep(0.001)
        assert writer.returncode == 0
report_result(
    max(max_latencies_s.values()) > MAX_LATENCY_S,
    "the slowest lookups took "
    + ", ".join(f"{1000 * value:.1f} ms ({name})" for name, value in max_latencies_s.items()),
)
