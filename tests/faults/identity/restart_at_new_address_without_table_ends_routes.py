"""An agent that restarts at another address without its table waits for its own death, which ends its routes.

Promise: docs/guarantees.md, a healthy server's routes do not change because of a quick restart of its agent.
Trigger: the agent is killed, its table is deleted, and it starts at once at another IP address, on the same boot and disk.
Expected: every peer keeps its fresh route to web-1.
--control keeps the address.
"""

# case: fixed K160

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import sample_values

with Fleet(3) as fleet:
    *peers, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    time.sleep(2)
    owner.kill()
    owner.table_path.unlink()
    if not IS_CONTROL:
        owner.ip = "127.1.0.99"
    owner.start()
    samples = sample_values(lambda: [peer.get_route_ids("web") for peer in peers], 11)
    is_unchanged = all(routes == [["web-1"]] * 2 for _, routes in samples)
    report_result(not (is_unchanged and owner.is_ready()), f"the peers' fresh routes after the restart: {samples}")
