"""With 1% packet loss to a healthy instance, the HAProxy example answers requests with 503.

Promise (docs/proxies.md): with the example's settings a proxy fails no request while a healthy instance exists.
Trigger: the app has one instance (--instances N), in another region. 1% (--loss N) of the packets in each direction of
its TCP connections are lost. 400 requests start each second for 15 s.
Expected: no request fails.
--control has no loss. --proxy NAME selects another example.
--refusing-backup adds an instance in the next region, which refuses connections.
"""

# case: fixed K430
# case: open-strict K433 -- --refusing-backup --loss 5

import argparse
import asyncio
import collections

from connectors_support import PROXY_PORTS, create_fleet, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

REQUEST_RATE, DURATION_S = 400, 15
parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--instances", type=int, default=1)
parser.add_argument("--loss", type=int, default=1)
parser.add_argument("--refusing-backup", action="store_true")
parser.add_argument("--proxy", default="haproxy")
arguments = parser.parse_args()


async def send_delayed_request(delay_s):
    await asyncio.sleep(delay_s)
    reader, writer = await asyncio.open_connection("127.0.0.1", PROXY_PORTS[arguments.proxy])
    writer.write(b"GET / HTTP/1.1\r\nHost: checkout\r\n\r\n")
    status_line = await reader.readline()
    writer.close()
    return status_line[9:12].decode()


async def count_statuses():
    requests = [send_delayed_request(index / REQUEST_RATE) for index in range(REQUEST_RATE * DURATION_S)]
    return collections.Counter(await asyncio.gather(*requests))


with create_fleet(["nrt", "syd"]) as fleet:
    start_backend()
    if arguments.refusing_backup:
        write_instances(fleet.nodes[0], range(arguments.instances))
        write_instances(fleet.nodes[1], [100])
        run_nft("add rule ip faults input ip daddr 127.2.0.101 tcp dport 9000 reject with tcp reset")
    else:
        write_instances(fleet.nodes[1], range(arguments.instances))
    start_proxy(fleet, arguments.proxy)
    for port_field in [] if arguments.control else ["dport", "sport"]:
        run_nft(f"add rule ip faults input tcp {port_field} 9000 numgen random mod 100 < {arguments.loss} drop")
    counts = asyncio.run(count_statuses())
    report_result(set(counts) != {"200"}, f"{arguments.proxy} answered with {dict(counts)}")
