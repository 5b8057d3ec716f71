"""The Go example proxy sends one GET that its instances abort about 100 times, once on each pooled connection.

Promise (examples/go/main.go, docs/proxies.md): the Go proxy makes at most four attempts, and Caddy three in the nearest
region, so that a harmful GET is repeated only a few times.
Trigger: three healthy instances under 150 clients. One GET has a path for which the handler closes its connection
without a response, as Go's net/http does after a panic.
Expected: at most MAX_DELIVERY_COUNT deliveries. Got: about 100 with the Go proxy, whose errReplay branch counts only
distinct addresses, and about 50 with Caddy.
The argument is go (the default), caddy or rust. --control sends a POST instead.
"""

# case: fixed K255 -- go
# case: open-strict K255 -- caddy

import asyncio
import http.client
import socket
import subprocess
import sys
import threading
import time

from connectors_backend import AbortingProtocol
from connectors_support import APP, PROXY_PORTS, create_fleet, record_load, start_proxy, write_instances
from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, report_result
from library_client import build_go_program

# The bound of nginx_repeats_aborted_get_in_eleven_passes.py: four deliveries to each instance.
INSTANCE_COUNT, MAX_DELIVERY_COUNT = 3, 12
proxy_name = next((argument for argument in sys.argv if argument in ("caddy", "rust")), "go")
deliveries = AbortingProtocol.deliveries


loop = asyncio.new_event_loop()
listener = socket.create_server(("::", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
loop.run_until_complete(loop.create_server(AbortingProtocol, sock=listener, backlog=1024))
threading.Thread(target=loop.run_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    write_instances(node, range(INSTANCE_COUNT))
    if proxy_name == "caddy":
        start_proxy(fleet, proxy_name)
    else:
        program = (
            build_go_program(SOURCE_DIRECTORY / "examples/go", fleet.directory)
            if proxy_name == "go"
            else BIN_DIRECTORY / "zroute-example-proxy"
        )
        proxy = subprocess.Popen([program, "--table-path", node.table_path], stdout=subprocess.PIPE)
        assert proxy.stdout.readline().startswith(b"listening")
        PROXY_PORTS[proxy_name] = 8080
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS[proxy_name], timeout=30)
    delivery_counts = []
    with record_load(proxy_name, client_count=150, interval_s=0.2, path="/delay/200"):
        for _ in range(3):
            time.sleep(2.3)
            deliveries.clear()
            connection.request("POST" if "--control" in sys.argv else "GET", "/abort", headers={"Host": APP})
            connection.getresponse().read()
            delivery_counts.append(len(deliveries))
    report_result(max(delivery_counts) > MAX_DELIVERY_COUNT, f"{proxy_name}: deliveries per request: {delivery_counts}")
