"""An agent that is restarted every 2.5 s while another server is down stays routed, but never acts on a failed check.

Promises: docs/health.md (two failed attempts make a row unhealthy), docs/concepts.md (a fresh answer's routes are running),
README.md (a check is the remedy for leases that outlast restarts).
Trigger: one of four servers is dead, and was a neighbor of the owner. The owner's agent is killed and started every 2.5 s, as
under a memory cap. Its checked instance has crashed.
Expected: within 30 s no peer has a fresh route to it.
--control leaves the fourth server running.
"""

# case: fixed K140

import socket
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result

with Fleet(4) as fleet:
    owner, observer, _, neighbor = fleet.nodes
    with socket.create_server(("127.0.0.2", 8080), backlog=4096):
        owner.commit_changes([make_upsert("web-1", "web", check={"type": "tcp"})])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the instance is routed")
        time.sleep(3)
        owner.kill()
    if not IS_CONTROL:
        neighbor.kill()
    samples = []
    for _ in range(12):
        owner.kill()
        owner.start()
        time.sleep(2.5)
        samples.append(observer.get_route_ids("web"))
report_result(samples[-1] == ["web-1"], f"the observer's fresh routes after each start: {samples}")
