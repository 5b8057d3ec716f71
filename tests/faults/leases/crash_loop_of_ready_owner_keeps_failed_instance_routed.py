"""An agent that becomes ready between its crashes stays routed, but never acts on a failed check.

Promises: docs/health.md (two failed attempts make a row unhealthy), docs/concepts.md (a fresh answer's routes are running). It is K140.
Trigger: an instance with a TCP check every 5 s stops answering. Its agent is killed and started every 2.5 s, and is ready each time.
--refused closes the listener of a default TCP check instead, and kills the agent 150 ms after it is ready.
--delete-table deletes the table at each restart. --control starts the agent once.
Expected: within 40 s no peer has a fresh route to the instance.
"""

# case: fixed K151
# case: fixed K151 -- --refused --delete-table

import socket
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, run_nft, wait_until

IS_REFUSED = "--refused" in sys.argv

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    with socket.create_server(("127.0.0.2", 8080), backlog=4096):
        check = {"type": "tcp", "interval_seconds": 1 if IS_REFUSED else 5}
        owner.commit_changes([make_upsert("web-1", "web", check=check)])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the instance is routed")
        time.sleep(3)
        owner.kill()
    if not IS_REFUSED:
        run_nft("add rule ip faults input tcp dport 8080 drop")
    deadline, routes = time.monotonic() + 40, ["web-1"]
    while time.monotonic() < deadline and routes != []:
        if not (IS_CONTROL and owner.process):
            owner.kill()
            if "--delete-table" in sys.argv:
                owner.table_path.unlink(missing_ok=True)
            owner.start()
        if IS_REFUSED:
            wait_until(owner.is_ready, 20)
        time.sleep(0.15 if IS_REFUSED else 2.5)
        routes = observer.get_route_ids("web")
report_result(bool(routes), f"the observer's fresh routes up to 40 s after the failure: {routes}")
