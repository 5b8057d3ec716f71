"""An agent does not start on a data directory that the kernel has remounted read-only, so its server loses all routing.

Promise: docs/guarantees.md (a failing disk fails only that server's writes).
Trigger: the agent is killed, and its file system becomes read-only. --corrupt also damages the end of the log.
Expected: it is ready, stays routed and follows its peers. A write gets 507, and succeeds once the disk is writable.
"""

# case: fixed K106
# case: fixed K106 -- --corrupt

import subprocess
import sys

from disks import mount_tmpfs
from harness import Fleet, make_upsert, report_result
from inspection import read_log_tail
from polling import is_true_within

IS_CORRUPT = "--corrupt" in sys.argv
fleet = Fleet(3)
peer, _, owner = fleet.nodes
disk = mount_tmpfs(fleet.directory / "disk", "16m")
owner.data_directory = disk / "data"


def check_routes(expected: list[str]) -> None:
    def has_routes() -> bool:
        return all(node.is_ready() and sorted(node.get_route_ids("web") or []) == expected for node in fleet.nodes)

    if not is_true_within(has_routes, 30):
        report_result(True, f"not all servers are ready and route to {expected}: {read_log_tail(owner, 1)}")


with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    owner.kill()
    if IS_CORRUPT:
        with open(owner.data_directory / "rows.log", "ab") as log:
            log.write(bytes(100))
    subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
    owner.start()
    peer.commit_changes([make_upsert("web-2", "web")])
    check_routes(["web-1", "web-2"])
    status, _ = owner.send_request("POST", "/v1/transactions", {"changes": [make_upsert("refused", "web")]})
    subprocess.run(["mount", "-o", "remount,rw", disk], check=True)
    owner.commit_changes([make_upsert("web-3", "web")])
    check_routes(["web-1", "web-2", "web-3"])
    copy_count = len(list(owner.data_directory.glob("rows.log.corrupt-*")))
report_result((status, copy_count) != (507, int(IS_CORRUPT)), f"a write got {status}; kept logs: {copy_count}")
