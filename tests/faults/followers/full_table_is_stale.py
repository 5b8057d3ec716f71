"""A follower whose table has no space crashes, or keeps giving fresh answers without its upstream's changes.

Promise (docs/followers.md): its answers are stale within 5 s.
Trigger: the upstream gets more rows than the follower's tmpfs holds, and then a stop. Later the rows are deleted.
Expected: the follower turns stale and names the cause. After the deletes it has the stop, and is fresh.
"""

# case: fixed

import subprocess

from followers import Follower
from harness import Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

with Fleet(1) as fleet:
    agent, directory = fleet.nodes[0], fleet.directory / "small"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", directory], check=True)
    agent.commit_changes([make_upsert("a", "web"), make_upsert("b", "web")])
    follower = Follower(fleet, 0, [agent], directory / "table")
    wait_until(lambda: len(follower.get_route_ids("web") or []) == 2, 30)
    ids = [f"large-{index}" for index in range(8000)]
    agent.commit_changes([make_upsert(row_id, "large", metadata={row_id: "x" * 900}) for row_id in ids])
    agent.commit_changes([make_upsert("a", "web", "stopped")])
    if not is_true_within(lambda: follower.get_route_ids("web") is None, 30):
        report_result(True, "the follower's answers stay fresh")
    if not is_true_within(lambda: "cannot grow" in str(follower.get_json("/v1/status")["warnings"]), 30):
        report_result(True, f"no warning names the cause: {follower.get_json('/v1/status')}")
    agent.commit_changes([{"op": "delete", "id": row_id} for row_id in ids])
    has_recovered = is_true_within(lambda: follower.get_route_ids("web") == ["b"], 30)
    report_result(not has_recovered, f"after the deletes: {follower.get_json('/v1/status')['warnings']}")
