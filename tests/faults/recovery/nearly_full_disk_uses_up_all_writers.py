"""A disk on which some writes fail and others succeed makes a server refuse all writes for good, stops included.

Promise: docs/runbook.md, "Full or stalled disk": after space is freed, writes resume by themselves.
Trigger: another program fills and frees the disk 8,300 times, and a write arrives in each state. A client that repeats a
write which exceeds the free space, beside smaller ones, does the same in about 10 minutes at the default write rate.
Expected: on the repaired disk, a stop of web-1 is acknowledged and ends its route.
Got: each failure has added a writer. The stop is refused, also after a restart, and web-1 stays routed.
--control has 100 failures.
"""

# case: fixed K602

from disks import fill_file_system, mount_tmpfs, release_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, get_metric
from lifecycle import restart_node
from polling import is_true_within
from workloads import make_bulk_upserts, send_changes

fleet = Fleet(2)
peer, owner = fleet.nodes
disk = mount_tmpfs(fleet.directory / "disk", "2m")
owner.data_directory = disk / "data"
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    failure_count = 0
    for index in range(100 if IS_CONTROL else 8300):
        fill_file_system(disk)
        failure_count += send_changes(owner, make_bulk_upserts(12, 400))[0] == 507
        release_file_system(disk)
        send_changes(owner, [make_upsert("job-1", "job", weight=index + 1)])
    assert failure_count > index * 0.99, f"only {failure_count} writes have failed"
    restart_node(owner)
    response = send_changes(owner, [make_upsert("web-1", "web", "stopped")])
    is_unrouted = is_true_within(lambda: peer.get_route_ids("web") == [], 10)
    report_result(
        response[0] != 200 or not is_unrouted,
        f"{get_metric(owner, 'zroute_writers')} writers; the stop got {response}; {get_answers(fleet.nodes, 'web')}",
    )
