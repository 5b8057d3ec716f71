"""A follower routes to a stopped instance of an upstream whose own changes exceed its table.

Promise (docs/followers.md): a follower has its upstream's routes, and no stop is undone unless the fleet has lost it.
(docs/storage.md#route-table): if a server's own changes do not fit, "stops end their routes".
Trigger: the tmpfs of an upstream's table is full when the checks of its 6,000 rows begin to pass. That server then
acknowledges a stop. One follower has used it all along. Another shows the stop through a second upstream, which is then
killed.
Expected: neither follower routes to the instance, as both agents do not.
Got: the agent withdraws the row in its table without recording the withdrawal for followers, and reports versions that
include the stop. The first follower keeps the instance as a last known route, and the second gets it back, in HTTP and
in DNS, for as long as the tmpfs is full.
--control leaves space in the tmpfs.
"""

# case: fixed K1041

import os
import socket
import time

from disks import fill_file_system, mount_table_file_system
from followers import Follower
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from network_clients import encode_serial, query_dns
from workloads import send_changes, start_thread

CHECKED_ROW_COUNT, CHECKED_ADDRESS = 6000, ("127.0.0.7", 9000)


def list_route_ids(node: Node) -> list[str]:
    return [route["id"] for route in node.get_json("/v1/routes/web?stale=true")["routes"]]


def fill_table() -> None:
    """Fill the tmpfs, and then the free space within the table's file."""
    fill_file_system(owner.table_path.parent)
    for batch_rows in (200, 20, 1):
        status = 200
        while status == 200:
            rows = [make_upsert(os.urandom(8).hex(), "filler", "stopped") for _ in range(batch_rows)]
            status, _ = send_changes(owner, rows)
        assert status == 507, f"a write returned {status}"


def accept_checks() -> None:
    with socket.create_server(CHECKED_ADDRESS, backlog=4096) as listener:
        while True:
            listener.accept()[0].close()


fleet = Fleet(2, ["nrt"])
owner, peer = fleet.nodes
mount_table_file_system(owner, "64m")
with fleet:
    owner.commit_changes([make_upsert("web-1", "web", address=encode_serial(11))])
    fields = {"address": "{}:{}".format(*CHECKED_ADDRESS), "check": {"type": "tcp", "interval_seconds": 3}}
    for start in range(0, CHECKED_ROW_COUNT, 1000):
        owner.commit_changes([make_upsert(f"job-{it}", f"job-{it}", **fields) for it in range(start, start + 1000)])
    fleet.wait_for_equal_digests(20)
    direct_follower, switching_follower = Follower(fleet, 0, [owner]), Follower(fleet, 1, [peer, owner])
    assert switching_follower.is_following(peer)
    if not IS_CONTROL:
        fill_table()
    start_thread(accept_checks)
    wait_until(lambda: peer.get_route_ids(f"job-{CHECKED_ROW_COUNT - 1}"), 30, "the checks pass")
    if not IS_CONTROL:
        wait_until(lambda: owner.get_route_ids("web") is None, 20, "the owner's changes exceed its table")

    assert owner.send_request("POST", "/v1/stop", {"ids": ["web-1"]})[0] == 200
    wait_until(lambda: switching_follower.get_route_ids("web") == [], 10, "the follower shows the stop")
    assert list_route_ids(owner) == list_route_ids(peer) == []
    peer.kill()
    wait_until(lambda: switching_follower.is_following(owner), 10, "the follower changes its upstream")
    time.sleep(12)
    routes = [list_route_ids(node) for node in (owner, direct_follower, switching_follower)]
    report_result(
        any(routes),
        f"12 s later the upstream routes {routes[0]}, its follower {routes[1]}, and the follower that had shown the "
        f"stop {routes[2]}, with DNS (code, is_stale, addresses) {query_dns(switching_follower, 'web')}",
    )
