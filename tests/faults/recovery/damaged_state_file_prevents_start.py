"""An empty identity.json keeps the agent from starting, although its intact log names the node and holds its rows.

Promise: docs/guarantees.md, "A full or failing disk fails only that server's writes"; P1.
Trigger: identity.json, or with --muted muted.json, is truncated while the agent is down.
Expected: the agent starts, and its instance stays routed.
Got: every start exits, so the running instance is unrouted everywhere until an operator deletes the file.
--control deletes the file instead.
"""

# case: fixed K61
# case: fixed K61 -- --muted

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

with Fleet(2) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes([make_upsert("web-1", "web")])
    owner.kill()
    path = owner.data_directory / ("muted.json" if "--muted" in sys.argv else "identity.json")
    path.write_bytes(b"")
    if IS_CONTROL:
        path.unlink()
    for _ in range(3):
        owner.start()
        wait_until(lambda: not owner.is_running() or owner.is_ready(), 30, "the start ends")
        if owner.is_running():
            report_result(
                owner.get_route_ids("web") != ["web-1"],
                f"the agent started with the routes {owner.get_route_ids('web')}",
            )
    report_result(True, f"3 starts failed: {owner.log_path.read_text().splitlines()[-1]}")
