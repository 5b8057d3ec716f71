"""A watch has no boundary between transactions, so a mirror has no route in the middle of an atomic swap.

Promise: docs/guarantees.md (in a transaction of up to 1,000 changes, those to one app become visible together),
docs/guarantees.md (a fresh empty answer means that no instance runs), docs/api.md (a watch's routable rows are the
app's routes). Each transaction stops the app's 100 instances and starts 100 others. The mirror applies all lines of
each HTTP chunk together, which is more than docs/api.md asks for.
Expected: 100 routes after every chunk, as in /v1/routes, or a line or field that marks the boundary.
Got: in each swap the mirror passes through partial sets, down to no or few routes, while fresh and complete.
--control: the transactions change only weights.
"""

# case: fixed K60

import json
import socket
import sys
import threading
import time

from harness import API_PORT, Fleet, make_upsert, report_result

INSTANCE_COUNT, SWAP_COUNT = 100, 20
KNOWN_TYPES = {"upsert", "delete", "member", "synced", "regions", "freshness", "heartbeat", "reset"}
KNOWN_FIELDS = {"type", "id", "app", "address", "state", "weight", "metadata", "node", "region", "version", "routable"}
route_counts, boundary_markers = [], []


def create_upserts(color, state, **fields):
    return [make_upsert(f"{color}-{index}", "web", state, **fields) for index in range(INSTANCE_COUNT)]


def read_chunks(stream):
    routable, is_synced, remainder = {}, False, b""
    while stream.readline().strip():
        pass
    while size_line := stream.readline().strip():
        *lines, remainder = (remainder + stream.read(int(size_line, 16) + 2)[:-2]).split(b"\n")
        for event in map(json.loads, lines):
            is_synced |= event["type"] == "synced"
            if event["type"] == "upsert":
                routable[event["id"]] = event["routable"]
            if event["type"] not in KNOWN_TYPES or (event["type"] == "upsert" and event.keys() - KNOWN_FIELDS):
                boundary_markers.append(event)
        if is_synced:
            route_counts.append(sum(routable.values()))


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes(create_upserts("blue", "running"))
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 10, "the routes")
    connection = socket.create_connection((peer.ip, API_PORT))
    connection.sendall(b"GET /v1/watch?app=web HTTP/1.1\r\nHost: localhost\r\n\r\n")
    threading.Thread(target=read_chunks, args=(connection.makefile("rb"),), daemon=True).start()
    old, new = "blue", "green"
    for index in range(SWAP_COUNT):
        time.sleep(0.2)
        if "--control" in sys.argv:
            owner.commit_changes(create_upserts("blue", "running", weight=index + 1))
        else:
            owner.commit_changes(create_upserts(old, "stopped") + create_upserts(new, "running"))
            old, new = new, old
    time.sleep(1)
assert route_counts
partial_counts = [count for count in route_counts if count != INSTANCE_COUNT]
report_result(
    bool(partial_counts) and not boundary_markers,
    f"{len(partial_counts)} partial states in {SWAP_COUNT} transactions, with as few as {min(route_counts)} of {INSTANCE_COUNT} routes",
)
