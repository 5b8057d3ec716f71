"""The nginx example sends one GET that its instances abort about 20 times to each of them, and then answers 500.

Promise (docs/proxies.md, examples/nginx/nginx.conf): `@retry` does not repeat a request on which an instance may have acted.
Trigger: five healthy instances under load. One GET has a path for which the handler closes its connection without a response.
Expected: 502 after at most two passes, each of which tries an instance at most twice.
Got: 110 deliveries and 500, since only nginx's limit of 10 internal redirects ends the passes.
--control sends a POST instead.
"""

# case: fixed K197

import asyncio
import http.client
import socket
import sys
import threading
import time

from connectors_backend import AbortingProtocol
from connectors_support import PROXY_PORTS, create_fleet, record_load, start_proxy, write_instances
from harness import report_result

INSTANCE_COUNT = 5
deliveries = AbortingProtocol.deliveries


loop = asyncio.new_event_loop()
listener = socket.create_server(("::", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
loop.run_until_complete(loop.create_server(AbortingProtocol, sock=listener))
threading.Thread(target=loop.run_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    write_instances(fleet.nodes[0], range(INSTANCE_COUNT))
    start_proxy(fleet, "nginx")
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS["nginx"], timeout=30)
    results = []
    with record_load("nginx"):
        time.sleep(1)
        for _ in range(3):
            deliveries.clear()
            connection.request("POST" if "--control" in sys.argv else "GET", "/abort")
            response = connection.getresponse()
            response.read()
            results.append((response.status, len(deliveries)))
            time.sleep(0.05)
    report_result(
        any(status != 502 or count > 4 * INSTANCE_COUNT for status, count in results),
        f"status and deliveries to {INSTANCE_COUNT} instances, for each request: {results}",
    )
