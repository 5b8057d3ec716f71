"""With no fault, a proxy uses up its source ports toward a healthy instance on another host, and fails requests.

Promise (docs/proxies.md): the examples have every required setting, and fail no request while a healthy instance
exists.
Trigger: 60 clients send about 290 requests/s to one instance that answers in 200 ms. The instance is in a second
network namespace behind a veth pair, because Linux reuses ports in TIME_WAIT only on loopback. The range has 4,000
source ports.
Expected: no request fails in 25 s.
--default-range keeps the kernel's 28,232 ports and uses 200 clients for 50 s. The limit is then 470 connections/s. The
argument is nginx, caddy, haproxy or envoy. --control puts the instance on loopback.
"""

# case: fixed K109 -- nginx
# case: fixed K109 -- caddy
# case: fixed K109 -- haproxy

import subprocess
import sys
import time
from pathlib import Path

import connectors_backend
from connectors_support import APP, count_failures, create_fleet, record_load, start_backend, start_proxy
from harness import make_upsert, report_result

CLIENT_COUNT, DURATION_S = (200, 50) if "--default-range" in sys.argv else (60, 25)
proxy_name = sys.argv[1]

if "--default-range" not in sys.argv:
    # The setting is private to the script's network namespace.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 43999")
with create_fleet(["nrt"]) as fleet:
    if "--control" in sys.argv:
        address = "127.2.0.1:9000"
        start_backend()
    else:
        address = "10.9.0.2:9000"
        backend = subprocess.Popen(
            ["unshare", "--net", sys.executable, connectors_backend.__file__], stdout=subprocess.PIPE
        )
        assert backend.stdout.readline(), "the backend did not start"
        subprocess.run(
            f"ip link add proxy type veth peer name instance netns {backend.pid} && "
            "ip address add 10.9.0.1/24 dev proxy && ip link set proxy up && "
            f"nsenter -t {backend.pid} -n sh -c 'ip address add 10.9.0.2/24 dev instance && ip link set instance up'",
            shell=True,
            check=True,
        )
    fleet.nodes[0].commit_changes([make_upsert("i0", APP, address=address)])
    start_proxy(fleet, proxy_name)
    start_time = time.monotonic()
    with record_load(proxy_name, CLIENT_COUNT, path="/delay/200") as responses:
        time.sleep(DURATION_S)
        time_wait_count = Path("/proc/net/sockstat").read_text().split(" tw ")[1].split()[0]
    failure_times = [response.start_time - start_time for response in responses if response.status != 200]
    log_lines = (fleet.directory / f"{proxy_name}.log").read_text().splitlines()
    print(next((line for line in log_lines if "assign requested" in line), "no EADDRNOTAVAIL in the log"))
    report_result(
        bool(failure_times),
        f"failures {count_failures(responses)} of {len(responses)} requests, the first after "
        f"{min(failure_times, default=0):.0f} s; {time_wait_count} sockets in TIME_WAIT",
    )
