"""After many deletes the agent replaces the table's file, and a proxy that could read the previous one stays stale.

Promise: docs/route-table.md (open the table once; a lookup sees every commit; its requirements name no such case).
Trigger: the operator has given the file the proxy's group with chgrp. The new file has the agent's group again. With
--drop-privileges the proxy instead opens the table as root and then changes its user, as servers with a port below 1024
do. An owner then writes and deletes 50,000 rows of 1 KB.
Expected: the proxy's answers stay fresh, and it follows a later stop.
--control does not delete the rows.
"""

# case: fixed K1025
# case: fixed K1025 -- --drop-privileges

import ctypes
import multiprocessing
import os
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import LIBRARY_PATH, NO_ROUTE, OK, STATUS_NAMES, Table
from polling import is_true_within

PROXY_ID, ROW_COUNT, BATCH_SIZE = 65534, 50_000, 1000
drops_privileges = "--drop-privileges" in sys.argv


def serve_picks(connection) -> None:
    ctypes.CDLL(str(LIBRARY_PATH))
    table = Table(agent.table_path) if drops_privileges else None
    os.setgroups([])
    os.setgid(PROXY_ID)
    os.setuid(PROXY_ID)
    table = table or Table(agent.table_path)
    while True:
        status, route = table.pick_route(connection.recv())
        connection.send((status, route and route.get_name()))


def pick_route() -> tuple[int, str | None]:
    connection.send("web")
    assert connection.poll(10), "the proxy does not answer"
    return connection.recv()


with Fleet(1) as fleet:
    agent = fleet.nodes[0]
    agent.commit_changes([make_upsert("web-1", "web")])
    if not drops_privileges:
        os.chown(agent.table_path, -1, PROXY_ID)
    connection, proxy_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=serve_picks, args=(proxy_connection,), daemon=True).start()
    assert pick_route() == (OK, "n0/web-1"), "the proxy has no fresh route"
    inode = agent.table_path.stat().st_ino
    batches = [[f"job-{start + index}" for index in range(BATCH_SIZE)] for start in range(0, ROW_COUNT, BATCH_SIZE)]
    for ids in batches:
        agent.commit_changes([make_upsert(row_id, "job", metadata={"build": os.urandom(500).hex()}) for row_id in ids])
    for ids in [] if IS_CONTROL else batches:
        agent.commit_changes([{"op": "delete", "id": row_id} for row_id in ids])
    is_replaced = is_true_within(lambda: agent.table_path.stat().st_ino != inode, 30)
    assert is_replaced or IS_CONTROL or drops_privileges, "the agent has not replaced the file"
    agent.commit_changes([make_upsert("web-1", "web", "stopped")])
    time.sleep(15)
    status, route_name = pick_route()
    report_result(
        status != NO_ROUTE,
        f"15 s after the stop the pick gives {STATUS_NAMES[status]} {route_name}; the file's group is "
        f"{agent.table_path.stat().st_gid}; warnings: {agent.get_json('/v1/status')['warnings']}",
    )
