"""Five apps whose checks hang limit another app to a few checks at a time, so its crashed instances stay routed.

Promise (docs/health.md): checks that hang leave connections to other apps and other timeouts, unless over 250 apps hang. With
an interval of 1 s, a crashed instance is `unhealthy` within about 2 s.
Trigger: 300 healthy instances answer a check each second in 0.3 s. 4,100 instances of five apps with different intervals accept
no request. Then 30 of the healthy instances exit.
Expected: all 30 are unrouted within 4 s. Got: they stay fresh routes, while about 300 connections are free.
--control leaves out the hanging apps.
"""

# case: fixed timed K186

import asyncio
import resource
import socket
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, run_nft, wait_until


async def serve_check(reader, writer):
    await reader.read(4096)
    await asyncio.sleep(0.3)
    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    writer.close()


def make_checked_upsert(app, index, address, interval_s):
    check = {"type": "http", "path": "/", "interval_seconds": interval_s}
    return make_upsert(f"{app}-{index}", app, address=address, check=check)


def count_routes(address_prefix):
    routes = node.get_json("/v1/routes/web?limit=1000")["routes"]
    return sum(route["address"].startswith(address_prefix) for route in routes)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 8192, "RLIMIT_NOFILE must exceed 8192"
loop = asyncio.new_event_loop()
loop.run_until_complete(asyncio.start_server(serve_check, ["127.0.0.2", "127.0.0.4"], 8080, backlog=1024))
threading.Thread(target=loop.run_forever, daemon=True).start()
with Fleet(1) as fleet, socket.create_server(("127.0.0.3", 8080)):
    node = fleet.nodes[0]
    node.commit_changes(
        [make_checked_upsert("web", index, f"127.0.0.{2 if index % 10 else 4}:8080", 1) for index in range(300)]
    )
    wait_until(lambda: count_routes("127.") == 300, 10, "the checks pass")
    for interval_s, row_count in [] if IS_CONTROL else [(20, 3200), (18, 600), (16, 100), (15, 100), (14, 100)]:
        app = f"job{interval_s}"
        node.commit_changes(
            [make_checked_upsert(app, index, "127.0.0.3:8080", interval_s) for index in range(row_count)]
        )
        time.sleep(0.2 + row_count / 2500)
    run_nft("add rule ip faults input ip daddr 127.0.0.4 tcp dport 8080 reject with tcp reset")
    delay_s = wait_until(lambda: count_routes("127.0.0.4") == 0, 60, "the instances are unrouted")
    report_result(delay_s > 4, f"a crashed instance stayed routed for {delay_s:.1f} s")
