"""`top` counts the rows of a catch-up as changes of their owner.

Promise: docs/api.md, the owners with the most changes during `seconds`.
Trigger: an owner writes 1,000 rows during a cut. A sample then begins on its peer, and the cut heals.
Expected: no change. --control leaves the cut out.
"""

import threading

from harness import Fleet, make_upsert, report_result
from known_support import IS_CONTROL

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    if not IS_CONTROL:
        fleet.cut_network([owner])
    owner.commit_changes([make_upsert(f"web-{index}", "web") for index in range(1000)])
    if IS_CONTROL:
        fleet.wait_for_equal_digests(20)
    threading.Timer(1, fleet.heal_network).start()
    change_count = peer.get_json("/v1/top?seconds=10")["change_count"]
report_result(change_count > 0, f"{change_count} changes in a sample without a write")
