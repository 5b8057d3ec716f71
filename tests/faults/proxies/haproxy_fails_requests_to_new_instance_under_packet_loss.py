"""The HAProxy example answers 503 after one failed check of an instance that was added after HAProxy's start.

Promise (docs/proxies.md): a backup is skipped after five failed checks in a row, and one lost packet fails no request.
Trigger: a deploy starts a second instance and stops the first. 5 s later, packets to it are dropped for 4 s.
--loss N instead drops N% of the packets in each direction, and --first-syn the first SYN of every connection.
--control leaves out the deploy. It fails too if HAProxy's first DNS answer comes after the time of the slot's first check.
Expected: no request fails.
"""

# case: fixed K430 -- --first-syn
# case: open-strict K433

import argparse
import asyncio
import collections
import threading
import time

from connectors_support import PROXY_PORTS, create_fleet, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

REQUEST_RATE, DURATION_S = 100, 6
parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--loss", type=int)
parser.add_argument("--first-syn", action="store_true")
parser.add_argument("--outage-s", type=float, default=4)
arguments = parser.parse_args()


async def send_delayed_request(delay_s):
    await asyncio.sleep(delay_s)
    reader, writer = await asyncio.open_connection("127.0.0.1", PROXY_PORTS["haproxy"])
    writer.write(b"GET / HTTP/1.1\r\nHost: checkout\r\n\r\n")
    status_line = await reader.readline()
    writer.close()
    return status_line[9:12].decode()


async def count_statuses():
    requests = [send_delayed_request(index / REQUEST_RATE) for index in range(REQUEST_RATE * DURATION_S)]
    return collections.Counter(await asyncio.gather(*requests))


with create_fleet(["nrt", "syd"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[1], [0])
    start_proxy(fleet, "haproxy")
    time.sleep(3)
    if not arguments.control:
        write_instances(fleet.nodes[1], [1])
        time.sleep(3)
        write_instances(fleet.nodes[1], [0], "stopped")
    time.sleep(5)
    if arguments.loss:
        for port_field in ["dport", "sport"]:
            run_nft(f"add rule ip faults input tcp {port_field} 9000 numgen random mod 100 < {arguments.loss} drop")
    elif arguments.first_syn:
        run_nft("add set ip faults ports { type inet_service; flags dynamic; }")
        run_nft("add rule ip faults input tcp dport 9000 tcp sport != @ports add @ports { tcp sport } drop")
    else:
        run_nft("add rule ip faults input tcp dport 9000 drop")
        threading.Timer(arguments.outage_s, fleet.heal_network).start()
    counts = asyncio.run(count_statuses())
    report_result(set(counts) != {"200"}, f"HAProxy answered with {dict(counts)}")
