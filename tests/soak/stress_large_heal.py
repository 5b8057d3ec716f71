"""Load script: 20 owners rewrite 250,000 rows each during a cut, or with --no-cut all at once. Observers must not stall.

--delete deletes the rows instead.
"""

import concurrent.futures
import json
import sys

from harness import Fleet, make_upsert
from large_region import ROW_COUNT, load_rows, report_stalls

fleet = Fleet(3)
observers = list(fleet.nodes)
owners = [fleet.add_node(f"fra-{index}", "fra") for index in range(20)]
with fleet, concurrent.futures.ThreadPoolExecutor(20) as pool:
    load_rows(observers, owners)
    body = json.dumps(
        {
            "changes": [
                {"op": "delete", "id": f"vm-{index}"}
                if "--delete" in sys.argv
                else make_upsert(f"vm-{index}", f"app-{index % 100_000}", weight=5)
                for index in range(ROW_COUNT)
            ]
        }
    )
    if "--no-cut" not in sys.argv:
        fleet.cut_network(owners)
    statuses = pool.map(lambda node: node.send_request("POST", "/v1/transactions", body, 60)[0], owners)
    if "--no-cut" not in sys.argv:
        assert set(statuses) == {200}
        fleet.heal_network()
    report_stalls(observers, 45)
