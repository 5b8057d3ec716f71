"""`member remove` is forgotten once the name joins again, so an agent that was down meanwhile restores the purged rows.

Promises: docs/cli.md, docs/runbook.md (removal purges a dead server everywhere), crates/zroute-proto/README.md,
docs/protocol.md (a purged owner that returns is new, and repair cannot bring its rows back), P6.
Trigger: one agent is down. The owner stops an instance, is wiped and removed, and joins again empty. The absent agent
starts.
--control starts it before the owner joins again.
Expected: the owner has no rows. Got: the purged rows return everywhere, and the stopped instance is routed by servers
that saw its stop.
"""

# case: fixed K6

import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

with Fleet(4) as fleet:
    owner, observer, _, absent = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    absent.kill()
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: observer.get_route_ids("web") == [], 20)

    replace_disk(owner, None)
    time.sleep(10)
    wait_until(lambda: observer.run_cli("member", "remove", owner.name).returncode == 0, 20)
    for node in (absent, owner) if IS_CONTROL else (owner, absent):
        node.start()
        wait_until(node.is_ready, 30)
        time.sleep(3)
    is_true_within(lambda: observer.get_route_ids("web"), 10)
    routes = observer.get_route_ids("web")
report_result(bool(routes), f"fresh routes on a server that saw the stop and the removal: {routes}")
