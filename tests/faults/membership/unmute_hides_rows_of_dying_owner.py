"""An unmute in the seconds after an owner's death hides its rows on that server until the owner returns.

Promises: P8 (connected servers have the same rows); K87 is listed only for reboots.
Trigger: a muted owner dies, and one server unmutes it before it counts as dead.
--control unmutes it afterwards.
Expected: all survivors list the same rows.
"""

# case: fixed K149

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from polling import is_true_within

with Fleet(3) as fleet:
    owner, observer, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    run_checked(observer, "mute", owner.name)
    time.sleep(2)
    owner.kill()
    if not IS_CONTROL:
        run_checked(observer, "unmute", owner.name)
    fleet.wait_for_all(lambda node: node.get_json("/v1/status")["dead_count"] == 1, 30)
    if IS_CONTROL:
        time.sleep(2)
        run_checked(observer, "unmute", owner.name)
    is_equal = is_true_within(lambda: observer.get_rows().keys() == peer.get_rows().keys(), 15)
    rows = {node.name: list(node.get_rows()) for node in (observer, peer)}
report_result(not is_equal, f"listed rows: {rows}")
