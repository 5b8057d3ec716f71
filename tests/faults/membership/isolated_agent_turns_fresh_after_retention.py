"""An agent that hears no peer for the retention period answers "fresh and empty" for every app of the fleet.

Promise: docs/concepts.md, docs/guarantees.md (while no peer is heard, an app without a live route is stale and `zroute
status` warns), docs/guarantees.md.
Trigger: one server is cut off from all others for longer than `retention` (15 s here).
Expected: stale answers and the warning, for as long as it hears nobody.
Got: fresh empty answers for a running instance, and a status without a warning.
--control keeps the default retention.
"""

# case: fixed K7

import sys
import time

from harness import Fleet, make_upsert, report_result

with Fleet(4, extra_arguments=[] if "--control" in sys.argv else ["--retention=15s"]) as fleet:
    owner, observer = fleet.nodes[0], fleet.nodes[3]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    fleet.cut_network([observer])
    time.sleep(30)
    answer, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
    report_result(answer == [], f"the isolated agent's fresh answer is {answer}, and its warnings are {warnings}")
