"""A fleet's last server stays stale, with no warning and no member to remove, if members.json predates `member remove`.

Promises: docs/concepts.md, docs/guarantees.md, and docs/runbook.md ("the last server of a fleet needs `member
remove`"). It is K17 again.
Trigger: the last server removes its dead peers, and then restarts on an earlier backup of its data directory, with its
table.
--kill has no restore, and kills the agent right after the last removal; that depends on a race with the save of
members.json.
--control restarts it 3 s after the removal, on its current directory.
Expected: it gives a fresh route to its own instance.
"""

# case: fixed K17
# case: fixed K17 -- --kill

import shutil
import sys
import time

from disks import create_backup
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

KILLS_AT_ONCE = "--kill" in sys.argv

with Fleet(3) as fleet:
    survivor, *peers = fleet.nodes
    survivor.commit_changes([make_upsert("web-1", "web")])
    time.sleep(3)
    backup = create_backup(survivor)
    for peer in peers:
        peer.kill()
    for peer in peers:
        wait_until(lambda: survivor.run_cli("member", "remove", peer.name).returncode == 0, 30, "the removal")
    time.sleep(0 if KILLS_AT_ONCE else 3)
    survivor.kill()
    if not (IS_CONTROL or KILLS_AT_ONCE):
        shutil.rmtree(survivor.data_directory)
        shutil.copytree(backup, survivor.data_directory)
    survivor.start()
    is_fresh = is_true_within(lambda: survivor.is_ready() and survivor.get_route_ids("web") == ["web-1"], 30)
    status = survivor.get_json("/v1/status")
report_result(not is_fresh, str({key: status[key] for key in ("fresh", "alive_count", "dead_count", "warnings")}))
