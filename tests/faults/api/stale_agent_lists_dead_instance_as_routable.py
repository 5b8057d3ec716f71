"""After a restart with no peer in reach, a listing calls a dead server's instance routable, and `zroute explain` exits with 0.

Promise (P7, docs/api.md, docs/cli.md): a dead server's instances are unroutable within 15 s, except in answers that are
marked stale; `explain` exits with 0 only for a routable instance.
Trigger: the owner dies, and the other agent restarts.
Expected: 20 s later the listing fails or has `routable: false`, as it does without the restart, and `explain` fails.
Got: 200 with `routable: true` and no mark, and exit status 0, while /v1/routes gives 503.
--control does not restart the agent.
"""

# case: fixed K90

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
    is_routable = any(row["routable"] for row in (node.get_rows("app=web") or {}).values())
    exit_status = node.run_cli("explain", "web-1").returncode
    assert node.get_route_ids("web") is None, "the lookup is not stale"
    report_result(
        is_routable or exit_status == 0, f"routable in the listing: {is_routable}; explain exited with {exit_status}"
    )
