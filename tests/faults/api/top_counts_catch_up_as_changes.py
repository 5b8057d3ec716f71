"""`top` counts the rows of a catch-up as changes of their owner.

Promise: docs/api.md, the owners with the most changes during `seconds`.
Trigger: an owner writes 1,000 rows during a cut. A sample then begins on its peer, and the cut heals.
Expected: no change, since all are late. --control leaves the cut out.
"""

# case: fixed K107

import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    if not IS_CONTROL:
        fleet.cut_network([owner])
    owner.commit_changes([make_upsert(f"web-{index}", "web") for index in range(1000)])
    if IS_CONTROL:
        fleet.wait_for_equal_digests(20)
    # The two agents' clocks, and the delay of the change feed, blur the start of the sample by milliseconds.
    time.sleep(1)
    threading.Timer(1, fleet.heal_network).start()
    top = peer.get_json("/v1/top?seconds=10")
    change_count, late_count = top["change_count"], top.get("late_change_count")
    assert IS_CONTROL or change_count or late_count, "the rows have not arrived during the sample"
report_result(change_count > 0, f"{change_count} changes and {late_count} late ones in a sample without a write")
