"""Two kills during an agent's start make the third start discard a valid table.

Promise: docs/guarantees.md, "A restarted agent continues from its previous table"; crates/zroute-table/README.md,
"After a kill at any instruction the agent continues in its table"; docs/concepts.md, a stale answer carries the last
known routes.
Trigger: an agent whose table has 400,000 rows is killed twice while it reads that table. It is cut off, so it cannot
hide the loss by fetching the rows again.
Expected: the third start has all rows, and web-1 as a last known route.
Got: it has no rows, and lookups have no route.
--control kills only one start.
"""

# case: fixed K32

import socket
import time
from pathlib import Path

from harness import DNS_PORT, IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import Table
from lifecycle import restart_node
from workloads import make_bulk_upserts

with Fleet(3) as fleet:
    *owners, observer = fleet.nodes
    for owner in owners:
        owner.commit_changes([make_upsert("web-1", "web"), *make_bulk_upserts(200_000, 50)])
    fleet.wait_for_equal_digests(40)
    reader = Table(observer.table_path)
    fleet.cut_network([observer])
    observer.kill()
    dns_socket_text = f"{socket.inet_aton(observer.ip)[::-1].hex().upper()}:{DNS_PORT:04X}"
    for _ in range(1 if IS_CONTROL else 2):
        observer.start()
        # The agent binds its DNS socket directly before it reads the table's rows.
        wait_until(lambda: dns_socket_text in Path("/proc/net/udp").read_text(), 20, "the start binds its sockets")
        time.sleep(0.02)
        observer.kill()
    restart_node(observer)
    time.sleep(1)
    row_count, routes = observer.get_json("/v1/status")["row_count"], reader.list_routes("web")[1]
    report_result(
        not routes, f"after the last start the table has {row_count} rows, and {len(routes)} last known routes of web"
    )
