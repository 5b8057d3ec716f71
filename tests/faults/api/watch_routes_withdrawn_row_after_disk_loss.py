"""A watch and a listing call an instance routable again after their own server has removed it for its stop.

Promise (CHANGELOG.md, P6, docs/api.md, docs/proxies.md): once a server has shown that an instance stopped, it never
routes to it; a watch's `routable` rows are the app's routes.
Trigger: the receiver's tmpfs is full, so of a large transaction it applies only the stop. The owner then starts from a
backup that lacks this transaction.
Expected: the row stays unroutable on the receiver, as it does in /v1/routes. Got: a fresh `upsert` with `routable:
true`, and the same in /v1/instances, until the owner has rewritten the row.
--control restarts the owner with its current disk.
"""

# case: fixed K114

import shutil
import sys
import time

from api_helpers import Mirror
from disks import fill_file_system, mount_tmpfs
from harness import Fleet, make_upsert, report_result, wait_until

fleet = Fleet(2)
owner, receiver = fleet.nodes
receiver.table_path = mount_tmpfs(fleet.directory / "shm", "64m") / "table"
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    mirror = Mirror(receiver, "web")
    wait_until(lambda: mirror.list_routes("web"), 10, "the watch has the route")
    backup_directory = shutil.copytree(owner.data_directory, fleet.directory / "backup")
    fill_file_system(receiver.table_path.parent)
    rows = [make_upsert(f"job-{index}", "job", metadata={"config": f"{index}".ljust(900, ".")}) for index in range(900)]
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), *rows])
    wait_until(lambda: not receiver.get_json("/v1/routes/web?stale=true")["routes"], 20, "the receiver shows the stop")
    wait_until(lambda: not mirror.list_routes("web"), 10, "the watch drops the route")
    owner.kill()
    owner.table_path.unlink()
    if "--control" not in sys.argv:
        owner.data_directory = backup_directory
    owner.start()
    deadline, watch_times, listing_count = time.monotonic() + 15, [], 0
    while time.monotonic() < deadline:
        assert not receiver.get_route_ids("web"), "the lookup has the stopped instance"
        watch_times += [time.monotonic()] * bool(mirror.list_routes("web") and not mirror.is_stale)
        listing_count += any(row["routable"] for row in receiver.get_rows("app=web").values())
        time.sleep(0.005)
    duration_s = watch_times[-1] - watch_times[0] if watch_times else 0
    report_result(
        bool(watch_times or listing_count),
        f"the stopped instance was routable for {duration_s:.2f} s in the watch, and in {listing_count} listings",
    )
