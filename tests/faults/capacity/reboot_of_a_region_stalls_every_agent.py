"""The return of a region whose hosts have rebooted stalls every other agent at the same time.

Promise (P3, docs/guarantees.md): nothing freezes every proxy at once, and a healthy server's routes do not change.
Trigger: 20 servers (OWNER_COUNT) with 250,000 rows each reboot together. All settings are the defaults.
Expected: the other servers keep fresh routes to each other, and take writes, while they unroute the rebooted hosts'
rows.
Got: each of them unroutes all rows of each owner in one step, and many owners in a row without renewing its table.
--control restarts the agents without a reboot. The script needs about 12 GiB.
"""

# case: fixed exclusive K40

import os
import sys

from harness import Fleet
from large_region import load_rows, report_stalls

fleet = Fleet(3)
observers = list(fleet.nodes)
owners = [fleet.add_node(f"fra-{index}", "fra") for index in range(int(os.environ.get("OWNER_COUNT", 20)))]
with fleet:
    load_rows(observers, owners)
    for node in owners:
        node.kill()
        node.table_path.unlink() if "--control" in sys.argv else node.simulate_reboot()
    for node in owners:
        node.start()
    report_stalls(observers, 35)
