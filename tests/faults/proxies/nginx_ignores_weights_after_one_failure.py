"""After one failed request, the nginx example gives healthy instances almost no traffic for thousands of requests.

Promise (docs/proxies.md, docs/dns.md): SRV weights are the rows' weights; the only listed exceptions are HAProxy's cap
and Caddy. With the example's settings a proxy does not skip instances that have aborted one request.
Trigger: eight healthy instances abort one GET, as a handler that panics does. A ninth of equal weight then starts.
Expected: the ninth gets about 11% of the next REQUEST_COUNT requests. Got: about 85%. A failure subtracts
weight / max_fails from nginx's effective weight, which regains 1 per request, and the SRV weight is 100 * 256.
--control sends an ordinary GET. With --refused one of three instances refuses one connection instead.
"""

# case: fixed K254
# case: fixed K254 -- --refused

import asyncio
import collections
import http.client
import socket
import sys
import threading
import time

from connectors_backend import AbortingProtocol
from connectors_support import PROXY_PORTS, create_fleet, get_address, send_request, start_proxy, write_instances
from harness import report_result, run_nft

REQUEST_COUNT = 1000
is_control, is_refused = "--control" in sys.argv, "--refused" in sys.argv


loop = asyncio.new_event_loop()
listener = socket.create_server(("::", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
loop.run_until_complete(loop.create_server(AbortingProtocol, sock=listener))
threading.Thread(target=loop.run_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    node, instance_count = fleet.nodes[0], 3 if is_refused else 9
    write_instances(node, range(3 if is_refused else 8))
    start_proxy(fleet, "nginx")
    time.sleep(1.5)
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS["nginx"], timeout=30)
    if is_refused:
        if not is_control:
            run_nft("add rule ip faults input ip daddr 127.2.0.3 tcp dport 9000 reject with tcp reset")
        assert all(send_request(connection).status == 200 for _ in range(3))
        fleet.heal_network()
    else:
        send_request(connection, "/" if is_control else "/abort")
        write_instances(node, [8])
    # This exceeds fail_timeout and the delay of DNS.
    time.sleep(5)
    counts = collections.Counter(send_request(connection).body for _ in range(REQUEST_COUNT))
    share, expected_share = counts[get_address(instance_count - 1)] / REQUEST_COUNT, 1 / instance_count
    report_result(
        not expected_share / 2 < share < expected_share * 2,
        f"the last of {instance_count} instances with equal weights got {share:.1%} of {REQUEST_COUNT} requests",
    )
