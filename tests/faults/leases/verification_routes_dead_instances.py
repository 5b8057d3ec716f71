"""The end of the wait for a dead member routes instances that have died during that wait.

Promise: docs/health.md. A lease ends a route when its writer stops renewing it, and a check when the instance stops answering.
Trigger: the owner starts with an empty disk while a member is dead, so its rows are conflicts. Nobody renews one row's
lease of 6 s, and another row's instance ends. 12 s later the member returns.
Expected: only the healthy instance is routed.
Got: the leased row is routed for another 6 s, and the other until its first check fails.
--late-start lets that instance begin to pass its check only during the wait.
"""

# case: fixed K801
# case: fixed K801 -- --late-start

import socket
import sys
import time

from disks import lose_disk_and_table
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, is_dead
from lifecycle import restart_node
from polling import sample_values

IS_LATE_START = "--late-start" in sys.argv

with (
    Fleet(3) as fleet,
    socket.create_server(("127.0.0.2", 8080), backlog=1024),
    socket.socket() as ending_instance,
):
    owner, peer, member = fleet.nodes
    ending_instance.bind(("127.0.0.2", 8081))
    if not IS_LATE_START:
        ending_instance.listen(1024)
    member.kill()
    fleet.wait_for_all(lambda node: is_dead(node, member), 30, "the member counts as dead")
    healthy_row = make_upsert("healthy", "web", check={"type": "tcp"})
    owner.commit_changes([healthy_row, {**healthy_row, "id": "checked", "address": "127.0.0.2:8081"}])
    wait_until(lambda: len(peer.get_route_ids("web") or []) == 2 - IS_LATE_START, 10, "the checks pass")
    owner.commit_changes([make_upsert("leased", "web", ttl_seconds=6)])
    wait_until(lambda: len(peer.get_route_ids("web") or []) == 3 - IS_LATE_START, 4, "the lease arrives")
    lose_disk_and_table(owner)
    restart_node(owner)
    wait_until(lambda: peer.get_route_ids("web") == [], 10, "the rows are conflicts")
    if IS_LATE_START:
        ending_instance.listen(1024)
        time.sleep(5)
    ending_instance.close()
    time.sleep(12)
    member.start()
    samples = sample_values(lambda: get_answers([owner, peer], "web"), 15)
    routed_ids = {row_id for _, answers in samples for row_ids in answers.values() for row_id in row_ids or []}
    report_result(routed_ids != {"healthy"} or samples[-1][1][peer.name] != ["healthy"], f"the answers: {samples}")
