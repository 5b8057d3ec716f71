"""After a restart with no peer in reach, /v1/members calls a dead server routable. K90 through another interface.

Promise (P7): a dead server's instances are unroutable within 15 s, except in answers that are marked stale.
Trigger: the owner dies, and the other agent restarts.
Expected: 20 s later the member has `routable: false`, as its rows have in /v1/instances.
--control does not restart the agent.
"""

# case: fixed K194

import sys
import time

from harness import Fleet, make_upsert, report_result

with Fleet(2) as fleet:
    node, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    time.sleep(1)
    owner.kill()
    if "--control" not in sys.argv:
        node.kill()
        node.start()
    time.sleep(20)
    member = next(member for member in node.get_json("/v1/members")["members"] if member["node"] == owner.name)
    report_result(member["routable"], str({key: member[key] for key in ("status", "routable", "verdict")}))
