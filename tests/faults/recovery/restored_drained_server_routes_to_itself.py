"""A drained server that starts from a backup while its peers restart turns fresh before it has recovered its drain.

Promises: docs/api.md (a drain survives restarts), P1, docs/concepts.md, docs/guarantees.md (the owner recovers what its
peers hold before it answers).
Trigger: backup, acknowledged drain, restore without the table, and an ordinary restart of the peers' agents at the same
time. The peers keep their tables and so the drain. --control does not restart the peers.
Expected: no fresh answer has the drained server's instance.
Got: the restored server routes to it until a peer's next anti-entropy round reports the drain.
"""

# case: fixed K16

import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result
from inspection import run_checked

ROUND_COUNT = 8
durations_s = []
with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    time.sleep(2)
    backup = create_backup(owner)
    run_checked(owner, "drain")
    for _ in range(ROUND_COUNT):
        fleet.wait_for_all(lambda node: node.is_ready() and node.get_route_ids("web") == [], 30)
        time.sleep(1)
        replace_disk(owner, backup)
        restarted_nodes = [owner] if IS_CONTROL else [*peers, owner]
        for node in restarted_nodes:
            node.kill()
        for node in restarted_nodes:
            node.start()
        routed_times, deadline = [], time.monotonic() + 4
        while time.monotonic() < deadline:
            try:
                routed_times += [time.monotonic()] if owner.get_route_ids("web") else []
            except REQUEST_ERRORS:
                pass
            time.sleep(0.005)
        durations_s += [round(routed_times[-1] - routed_times[0], 2)] if routed_times else []
report_result(
    bool(durations_s),
    f"fresh routes to a drained server in {len(durations_s)} of {ROUND_COUNT} rounds, for {durations_s} s",
)
