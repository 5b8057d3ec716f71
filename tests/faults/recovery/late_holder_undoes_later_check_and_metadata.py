"""An earlier write from a late holder silently replaces the weight, metadata, check and lease of a later one.

Promises: P1, and docs/health.md: a row whose check fails is unroutable everywhere.
Trigger: the owner writes 20 jobs and web-1, and loses its disk while the only holder of those writes is cut off. The
host's clock is then an hour behind, and the orchestrator writes web-1 at the same address, with a check that passes. The
holder returns, and the instance crashes.
Expected: web-1 is not routed: it is unhealthy or a conflict.
Got: the earlier write has the higher version, so every server lists it, without the check, and routes to web-1.
With --lease the later write has a lease of 15 s, and with --metadata it has another release, by which proxies filter.
--control leaves out the jobs and the clock's step, so the later write has the higher version.
"""

# case: fixed K601
# case: fixed K601 -- --lease
# case: fixed K601 -- --metadata

import socket
import sys
import time

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import make_clock_prefix, restart_node
from partitions import isolate_holder, isolate_lagging_peer

if "--metadata" in sys.argv:
    later_fields = {"metadata": {"release": "v2"}}
else:
    later_fields = {"ttl_seconds": 15} if "--lease" in sys.argv else {"check": {"type": "tcp"}}


def list_routed_releases(node):
    return [route["metadata"].get("release") for route in node.get_json("/v1/routes/web")["routes"]]


with Fleet(3, ["nrt"]) as fleet, socket.create_server(("127.0.0.2", 8080)) as instance:
    lagging_peer, holder, owner = fleet.nodes
    owner.commit_changes([make_upsert("api-1", "api")])
    isolate_lagging_peer(fleet, lagging_peer)
    if not IS_CONTROL:
        owner.commit_changes([make_upsert(f"job-{index}", "job") for index in range(20)])
    owner.commit_changes([make_upsert("web-1", "web", metadata={"release": "v1"})])
    run_checked(owner, "wait", "--allow-unreachable", "1")
    lose_disk_and_table(owner)
    isolate_holder(fleet, holder)
    owner.command_prefix = make_clock_prefix(0 if IS_CONTROL else -3600)
    restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web", **later_fields)])
    wait_until(lambda: owner.get_route_ids("web"), 10, "the later write is routed")
    fleet.heal_network()
    fleet.wait_for_equal_digests(60)
    instance.close()
    time.sleep(20)
    releases = {node.name: list_routed_releases(node) for node in fleet.nodes}
    allowed = ([], ["v2"]) if "--metadata" in sys.argv else ([],)
    report_result(
        any(routed not in allowed for routed in releases.values()),
        f"releases of the fresh routes: {releases}; the owner lists {list(owner.get_rows('app=web').values())}",
    )
