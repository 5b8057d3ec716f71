"""The end of a dead region's retention stalls every surviving agent at the same time, so that all answers turn stale.

Promise (P3, docs/guarantees.md): nothing freezes every proxy at once, and a healthy server's routes do not change.
Trigger: 20 servers (OWNER_COUNT) with 250,000 rows each, within the default limits, die together. `retention` is 20 s.
Expected: the survivors keep fresh routes to each other, and take writes, while they purge the rows.
Got: each survivor purges all of them in one step of its protocol thread. Its table is not renewed and it sends no
heartbeat meanwhile, so all lookups on all survivors get 503 and writes wait. With 31 owners the watchdog can end
agents.
--control keeps the default retention. The script needs about 12 GiB.
"""

# case: fixed exclusive K39

import os
import sys
import time

from harness import Fleet
from large_region import load_rows, report_stalls

fleet = Fleet(3, extra_arguments=[] if "--control" in sys.argv else ["--retention", "20s"])
survivors = list(fleet.nodes)
owners = [fleet.add_node(f"fra-{index}", "fra") for index in range(int(os.environ.get("OWNER_COUNT", 20)))]
with fleet:
    load_rows(survivors, owners)
    for node in owners:
        node.process.kill()
    time.sleep(12)
    report_stalls(survivors, 30)
