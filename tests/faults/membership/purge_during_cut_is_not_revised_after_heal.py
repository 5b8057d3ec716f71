"""One side of a cut purges an owner that lives on, and does not take its rows back if the owner dies before the heal.

Promise: P8, crates/zroute-proto/README.md, docs/protocol.md; crates/zroute-proto/README.md: an owner that "turns out to
have died later is fetched as new".
Trigger: a cut between two regions outlasts `retention` (35 s here). Servers that are not hubs, and so issue no link
record during the cut, each write a row and die shortly before the heal.
Expected: after the heal all servers have the same rows.
Got: the tables differ, and `zroute verify` fails, until the purge markers expire: up to one more retention period.
--control sets `retention` above the length of the cut. --full uses 150 s, and waits for P8's whole 120 s.
"""

# case: fixed K8

import sys
import time

from harness import Fleet, make_upsert, report_result
from inspection import is_hub
from polling import measure_wait

RETENTION_S, TIMEOUT_S = (150, 125) if "--full" in sys.argv else (35, 20)

with Fleet(16, ("nrt", "syd"), ["--retention=" + ("72h" if "--control" in sys.argv else f"{RETENTION_S}s")]) as fleet:
    time.sleep(10)
    side, other_side = fleet.nodes[0::2], fleet.nodes[1::2]
    owners = [node for node in other_side if not is_hub(node)]
    fleet.cut_network(side)
    time.sleep(RETENTION_S + 2)
    for owner in owners:
        owner.commit_changes([make_upsert("web-1", "web")])
    time.sleep(1)
    for owner in owners:
        owner.kill()
    time.sleep(8)
    fleet.heal_network()
    nodes = fleet.get_running_nodes()
    elapsed_s = measure_wait(lambda: len({node.get_json("/v1/status")["digest"] for node in nodes}) == 1, TIMEOUT_S)
    row_counts = {node.name: node.get_json("/v1/status")["row_count"] for node in nodes}
    print(next(node for node in other_side if node.process).run_cli("verify").stdout)
    report_result(elapsed_s is None, f"row counts after the heal: {row_counts}")
