"""After a disk loss beside one dead member, every server says in fresh answers that a running app has no instance.

Promises: the brief (a saved change survives, and a request reaches the nearest live copy). docs/guarantees.md#conflicts
documents the behavior.
Trigger: a member that has no row and has missed no change is dead. Another server's agent then starts with an empty
disk and without its table, as in a new container. Its instance keeps running, and three peers hold its current row.
Expected: the recovered row is routed, or the answers are stale and have it as last known.
Got: it is a conflict, so HTTP gives a fresh empty list and DNS a fresh NXDOMAIN, until a client writes the row again.
--control leaves the member running.
"""

# case: open U30

import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from lifecycle import wait_for_writes
from network_clients import query_dns

with Fleet(5) as fleet:
    observer, owner, *_, member = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    time.sleep(2)
    if not IS_CONTROL:
        member.kill()
        wait_until(lambda: is_dead(observer, member), 20, "the member counts as dead")
    replace_disk(owner, None)
    owner.start()
    wait_for_writes(owner)
    time.sleep(20)
    answers = [node.get_route_ids("web") for node in fleet.get_running_nodes()]
    verdicts = [instance["verdict"] for instance in observer.get_json("/v1/explain/web-1")["instances"]]
    response_code, is_stale, _ = query_dns(observer, "web")
report_result(
    [] in answers, f"fresh routes after 20 s: {answers}; verdict {verdicts}; DNS code {response_code}, stale {is_stale}"
)
