"""A follower with two equally slow upstreams restarts its first fetch for ever, and never becomes ready.

Promise (docs/followers.md): "A new connection gets 15 s to 2 minutes to catch up."
Trigger: an idle fleet has one owner with 6 MB of rows. The follower's path to each of its two upstreams carries
300 kB/s, so a page of 2 MiB takes 7 s, and the whole fetch 21 s.
Expected: the follower is ready within 90 s, as one of 0.4.0 is.
Observed: the pongs behind the first page are timely, which ends the catch-up timeout. 5 s later, during the second
page, the follower changes its upstream and discards the pages. That repeats without end.
--control lists only one of the upstreams.
"""

# case: fixed soak K1310

import contextlib
import os
import socket
import threading
import time

from followers import Follower
from harness import API_PORT, IS_CONTROL, Fleet, Node, make_upsert, report_result
from inspection import get_metric
from polling import measure_wait

BYTES_PER_SECOND, ROW_COUNT, READY_TIMEOUT_S = 300_000, 6000, 90
relayed_byte_count = 0


def copy_bytes(source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
    global relayed_byte_count
    with contextlib.suppress(OSError):
        due_time = time.monotonic()
        while data := source.recv(8192):
            if is_limited:
                relayed_byte_count += len(data)
                due_time = max(due_time, time.monotonic() - 0.1) + len(data) / BYTES_PER_SECOND
                time.sleep(max(0, due_time - time.monotonic()))
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def relay_connections(listener: socket.socket, upstream: Node) -> None:
    with contextlib.suppress(OSError):
        while True:
            client, server = (listener.accept()[0], socket.create_connection((upstream.ip, API_PORT)))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


class UnreadyFollower(Follower):
    def __init__(self, fleet: Fleet, upstreams: list[Node]) -> None:
        Node.__init__(self, fleet, "follower0", "", "127.2.0.1")
        self.launch(upstreams)


with Fleet(2, ["nrt"]) as fleet:
    for start in range(0, ROW_COUNT, 1000):
        row_ids = [f"web-{index}" for index in range(start, start + 1000)]
        fleet.nodes[0].commit_changes([make_upsert(it, "web", metadata={"x": os.urandom(480).hex()}) for it in row_ids])
    fleet.wait_for_equal_digests(30)
    relays = [Node(fleet, f"relay{index}", "", f"127.3.0.{index + 1}") for index in range(2)]
    for relay, upstream in zip(relays, fleet.nodes, strict=True):
        listener = socket.create_server((relay.ip, API_PORT))
        threading.Thread(target=relay_connections, args=(listener, upstream), daemon=True).start()
    follower = UnreadyFollower(fleet, relays[:1] if IS_CONTROL else relays)
    ready_time_s = measure_wait(follower.is_ready, READY_TIMEOUT_S)
    status = follower.get_json("/v1/status")
    report_result(
        ready_time_s is None,
        f"ready after {ready_time_s} s; {get_metric(follower, 'zroute_upstream_connections_total'):.0f} connections, "
        f"{relayed_byte_count / 1e6:.1f} MB received, {status['row_count']} rows, warnings {status['warnings']}",
    )
