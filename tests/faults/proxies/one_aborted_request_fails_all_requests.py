"""One GET that its instances abort makes the nginx example fail every other request of the app for up to 2 s.

Promise (docs/proxies.md): with the examples' settings, a proxy does not fail requests although a healthy instance exists.
Trigger: three healthy instances under load. One GET per event has a path for which the handler closes its connection
without a response, as Go's net/http does after a panic. The instances keep serving all other requests.
Expected: every other request gets 200.
--control sends an ordinary path instead. The optional argument is another proxy: haproxy, caddy or envoy.
With --refusing one of the three instances refuses connections throughout, and each event has 32 such GETs.
"""

# case: fixed K197
# case: fixed K197 -- caddy --refusing

import asyncio
import http.client
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from connectors_backend import AbortingProtocol
from connectors_support import (
    PROXY_PORTS,
    count_failures,
    create_fleet,
    record_load,
    send_request,
    start_proxy,
    write_instances,
)
from harness import report_result, run_nft

EVENT_COUNT = 3
trigger_count, client_count = (32, 16) if "--refusing" in sys.argv else (1, 4)
proxy_name = next((argument for argument in sys.argv if argument in PROXY_PORTS), "nginx")


def send_trigger_request(_index):
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS[proxy_name], timeout=10)
    send_request(connection, "/" if "--control" in sys.argv else "/abort")


loop = asyncio.new_event_loop()
listener = socket.create_server(("::", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
loop.run_until_complete(loop.create_server(AbortingProtocol, sock=listener))
threading.Thread(target=loop.run_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    write_instances(fleet.nodes[0], range(3))
    start_proxy(fleet, proxy_name)
    if "--refusing" in sys.argv:
        run_nft("add rule ip faults input ip daddr 127.2.0.1 tcp dport 9000 reject with tcp reset")
    with record_load(proxy_name, client_count) as responses:
        for _ in range(EVENT_COUNT):
            time.sleep(0.5)
            with ThreadPoolExecutor(trigger_count) as executor:
                list(executor.map(send_trigger_request, range(trigger_count)))
            time.sleep(2.2)
    failures = count_failures(responses)
    report_result(bool(failures), f"{proxy_name}: failures by status among {len(responses)} other requests: {failures}")
