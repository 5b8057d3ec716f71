"""A follower stays stale on an upstream whose path is too slow, although its other upstream is healthy.

Promise: docs/followers.md (the follower fetches from another upstream when one fails, and is stale if none is fresh).
Trigger: the path from the current upstream carries 85% of the rate of the changes. Bytes keep arriving, so the silence
timeout never expires, and the follower does not take its own staleness as a reason for a change of upstream.
Expected: the follower is stale for at most 15 s of 70 s.
--control stops the path entirely, which the follower detects.
"""

# case: fixed K1047

import contextlib
import itertools
import socket
import threading
import time

from followers import Follower
from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, Node, make_upsert, report_result
from network_clients import query_dns

RELAY_IP, CAPACITY_SHARE, DURATION_S, STOP_TIME_S = "127.3.0.1", 0.85, 70, 55
relayed_byte_count = 0
max_bytes_per_second: float | None = None


def copy_bytes(source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
    global relayed_byte_count
    due_time = time.monotonic()
    try:
        while data := source.recv(2048):
            if is_limited:
                relayed_byte_count += len(data)
                while max_bytes_per_second == 0:
                    time.sleep(1)
                if max_bytes_per_second:
                    due_time = max(due_time, time.monotonic() - 0.5) + len(data) / max_bytes_per_second
                    time.sleep(max(0, due_time - time.monotonic()))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def relay_connections(listener: socket.socket) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((first.ip, API_PORT))
        for arguments in ((client, server, False), (server, client, True)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def write_rows() -> None:
    start_time = time.monotonic()
    with contextlib.suppress(*REQUEST_ERRORS):
        for serial in itertools.count():
            metadata = {"build": f"{serial:0500}"}
            owner.commit_changes([make_upsert(f"job-{index}", "job", metadata=metadata) for index in range(10)])
            time.sleep(max(0, start_time + serial * 0.1 - time.monotonic()))


with Fleet(3, ["nrt"]) as fleet:
    first, second, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    listener = socket.create_server((RELAY_IP, API_PORT))
    threading.Thread(target=relay_connections, args=(listener,), daemon=True).start()
    relay = Node(fleet, "relay", "", RELAY_IP)
    follower = Follower(fleet, 0, [relay, second])
    assert follower.is_following(relay), "the follower has chosen the second upstream"
    threading.Thread(target=write_rows, daemon=True).start()
    time.sleep(2)
    previous_byte_count = relayed_byte_count
    time.sleep(4)
    max_bytes_per_second = 0 if IS_CONTROL else CAPACITY_SHARE * (relayed_byte_count - previous_byte_count) / 4
    stale_seconds = stopped_route_seconds = 0
    for second_index in range(DURATION_S):
        if second_index == STOP_TIME_S:
            owner.commit_changes([make_upsert("web-1", "web", "stopped")])
        time.sleep(1)
        assert second.is_ready(), "the second upstream is not fresh"
        stale_seconds += not follower.is_ready()
        stopped_route_seconds += second_index >= STOP_TIME_S and bool(query_dns(follower, "web")[2])
    status = follower.get_json("/v1/status")
    report_result(
        stale_seconds > 15,
        f"stale for {stale_seconds} of {DURATION_S} s at {max_bytes_per_second:.0f} bytes/s; "
        f"DNS had a stopped instance for {stopped_route_seconds} s; upstream: {status['upstream']}; "
        f"warnings: {status['warnings']}",
    )
