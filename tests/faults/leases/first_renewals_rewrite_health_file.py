"""After a restart, successful renewals rewrite and sync all of health.json up to 10 times a second.

Promise (docs/health.md): the first renewal after a restart takes a version; otherwise renewals do not use the disk.
Trigger: 60,000 rows have a lease of one hour, and the agent restarts. For 10 s, four clients renew one row per request.
--control writes other rows, without leases, instead.
Expected: only the periodic saves, of which there are at most 3.
"""

# case: fixed K421

import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import try_restart_node
from polling import sample_values

ROW_COUNT, CLIENT_COUNT = 60_000, 4
stop_event, renewed_ids = threading.Event(), []


def renew_leases(first_index):
    for index in range(first_index, ROW_COUNT, CLIENT_COUNT):
        if stop_event.wait(0.005):
            return
        row = make_upsert(f"other-{index}", "other") if IS_CONTROL else make_lease(index)
        owner.commit_changes([row])
        renewed_ids.append(row["id"])


def make_lease(index):
    return make_upsert(f"web-{index}", "web", ttl_seconds=3600)


with Fleet(2) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes([make_lease(index) for index in range(ROW_COUNT)])
    assert try_restart_node(owner)
    time.sleep(20)
    clients = [threading.Thread(target=renew_leases, args=[index]) for index in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    health_path = owner.data_directory / "health.json"
    save_count = len(sample_values(lambda: health_path.stat().st_mtime_ns, 10)) - 1
    stop_event.set()
    for client in clients:
        client.join()
    byte_count = health_path.stat().st_size
report_result(save_count > 10, f"{save_count} saves of {byte_count} bytes in 10 s, for {len(renewed_ids)} writes")
