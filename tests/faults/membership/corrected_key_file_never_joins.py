"""A server that has started once with a wrong key on an empty disk never joins with the correct key.

Promises: S10; docs/runbook.md (Lost disk; "A peer has a different cluster key").
Trigger: a server loses its data directory and keeps its table. It starts with a wrong key for 14 s, and then with the correct one.
--bootstrap also loses the table, and has `bootstrap` in the first of these starts.
Expected: it becomes ready, and all servers route its instance.
--control has the correct key in both starts.
"""

# case: fixed K470

import shutil
import signal
import sys
import time

from cluster_keys import create_key_file
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within

with Fleet(3) as fleet:
    observer, _, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    owner.kill()
    shutil.rmtree(owner.data_directory)
    if "--bootstrap" in sys.argv:
        owner.table_path.unlink()
    if not IS_CONTROL:
        owner.key_file = create_key_file(fleet, "wrong.key")
    owner.start(bootstrap="--bootstrap" in sys.argv)
    time.sleep(14)
    owner.kill(signal.SIGTERM)
    owner.key_file = fleet.key_file
    owner.start()
    has_joined = is_true_within(lambda: owner.is_ready() and observer.get_route_ids("web") == ["web-1"], 25)
    details = f"routes: {observer.get_route_ids('web')}, warnings: {owner.get_json('/v1/status')['warnings']}"
report_result(not has_joined, details)
