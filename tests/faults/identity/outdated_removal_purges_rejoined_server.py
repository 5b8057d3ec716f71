"""An outdated removal marker purges a server that has rejoined, so it recovers no row after a disk loss.

Promises: P1 (after an empty disk the owner recovers what its peers hold), docs/runbook.md (a removed server that
returns joins again), docs/guarantees.md.
Trigger: a server hangs and is removed. One agent then stops. The server resumes, and its row is routed again. Later it
loses its disk, the running agents restart with their tables, and the absent agent starts with them.
--cut has no absent agent: one is cut off instead, while the removed server restarts and writes another row. The cut
heals after the restart of the others.
--control lets that agent return before the disk loss.
Expected: the owner recovers its acknowledged rows, which two peers held.
"""

# case: fixed K146
# case: fixed K146 -- --cut

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

USES_CUT = "--cut" in sys.argv

with Fleet(4) as fleet:
    owner, *holders, absent = fleet.nodes
    expected_ids = ["web-1", "web-2"] if USES_CUT else ["web-1"]
    reconnect_absent = fleet.heal_network if USES_CUT else absent.start

    def has_expected_routes(node):
        return sorted(node.get_route_ids("web") or []) == expected_ids

    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    owner.pause()
    wait_until(lambda: absent.run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(3)
    if USES_CUT:
        fleet.cut_network([absent])
        owner.kill()
        owner.start()
        wait_until(owner.is_ready, 30)
        owner.commit_changes([make_upsert("web-2", "web")])
    else:
        absent.kill(signal.SIGTERM)
        owner.resume()
    wait_until(lambda: all(map(has_expected_routes, holders)), 40, "the owner has rejoined")
    if IS_CONTROL:
        reconnect_absent()
        wait_until(lambda: has_expected_routes(absent), 40)
    time.sleep(3)

    replace_disk(owner, None)
    for node in holders:
        node.kill(signal.SIGTERM)
    for node in holders:
        node.start()
    if not IS_CONTROL:
        reconnect_absent()
    fleet.wait_for_all(lambda node: node.is_ready() and node.get_json("/v1/status")["alive_count"] == 3, 40)
    time.sleep(5)
    owner.start()
    wait_until(owner.is_ready, 40)
    is_recovered = is_true_within(lambda: all(map(has_expected_routes, fleet.nodes)), 15)
    rows = {node.name: list(node.get_rows() or []) for node in fleet.nodes}
report_result(not is_recovered, f"rows after the recovery: {rows}")
