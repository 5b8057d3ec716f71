"""A row that no client has written in either history becomes a conflict, because its check has begun to pass.

Promise: docs/guarantees.md, "Conflicts". Lost deletes make conflicts only of rows that one history has written.
Trigger: web-1 is unhealthy. The owner deletes 70 jobs and returns to a snapshot of its disk, while the only holder of those deletes is cut off.
After the start, web-1 passes its check and is routed. The holder returns.
Expected: web-1 stays routed.
Got: the verdict counts as a write, so web-1 is a conflict on every server until a client writes it.
--control lets web-1 pass from the beginning.
"""

# case: fixed K603

import socket
import time

from disks import create_backup, restore_snapshot
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, run_checked
from lifecycle import restart_node
from partitions import isolate_holder, isolate_lagging_peer

with Fleet(3, ["nrt"]) as fleet, socket.socket() as instance:
    lagging_peer, holder, owner = fleet.nodes
    instance.bind(("127.0.0.2", 8080))
    if IS_CONTROL:
        instance.listen(1024)
    jobs = [make_upsert(f"job-{index}", "job") for index in range(70)]
    owner.commit_changes([make_upsert("web-1", "web", check={"type": "tcp"}), *jobs])
    time.sleep(2)
    snapshot = create_backup(owner)
    isolate_lagging_peer(fleet, lagging_peer)
    owner.commit_changes([{"op": "delete", "id": job["id"]} for job in jobs])
    run_checked(owner, "wait", "--allow-unreachable", "1")
    # The rows of any other disk would wait for the holder.
    restore_snapshot(owner, snapshot)
    isolate_holder(fleet, holder)
    restart_node(owner)
    instance.listen(1024)
    wait_until(lambda: lagging_peer.get_route_ids("web"), 20, "web-1 is routed")
    fleet.heal_network()
    fleet.wait_for_equal_digests(60)
    time.sleep(8)
    answers = get_answers(fleet.nodes, "web")
    verdict = owner.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(any(answer != ["web-1"] for answer in answers.values()), f"routes: {answers}; web-1 is {verdict}")
