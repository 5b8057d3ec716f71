"""A server that leaves ends its routes and its membership everywhere, and counts in no quorum.

Promise: docs/runbook.md (Retiring a server).
Trigger: three of five servers leave, the first under a client's writes. One of the other two then loses its disk, and a
server that has left starts again.
Expected: each agent exits with 3, and no row of it remains. The empty disk recovers, and the returning server is a member
without rows.
--cut instead leaves on a server that is cut off, which must refuse and keep its rows.
"""

# case: fixed K511
# case: fixed K511 -- --cut

import contextlib
import itertools
import sys
import threading

from disks import replace_disk
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

LEAVE_EXIT_CODE = 3


def list_member_names(node):
    return sorted(member["node"] for member in node.get_json("/v1/members")["members"])


def write_until_refused(node):
    with contextlib.suppress(OSError, RuntimeError):
        for index in itertools.count():
            node.commit_changes([make_upsert(f"job-{index}", "job")])


def check_refusal(fleet):
    node, *peers = fleet.nodes
    for peer in peers:
        peer.pause()
    wait_until(lambda: node.get_json("/v1/status")["alive_count"] == 1, 20, "the deaths")
    result = node.run_cli("leave")
    is_kept = node.is_running() and node.get_rows(f"node={node.name}")
    for peer in peers:
        peer.resume()
    report_result(result.returncode == 0 or not is_kept, f"exit status {result.returncode}: {result.stderr.strip()}")


with Fleet(5) as fleet:
    for node in fleet.nodes:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == 5, 10)
    if "--cut" in sys.argv:
        check_refusal(fleet)
    leavers, remaining = fleet.nodes[:3], fleet.nodes[3:]
    expected_ids = [f"web-{node.name}" for node in remaining]
    writer = threading.Thread(target=write_until_refused, args=[leavers[0]])
    writer.start()
    wait_until(lambda: remaining[0].get_route_ids("job"), 10, "the first write")
    for node in leavers:
        run_checked(node, "leave")
        if (exit_code := node.process.wait(10)) != LEAVE_EXIT_CODE:
            report_result(True, f"{node.name} has exited with {exit_code}")
        node.process = None
    writer.join()

    def has_only_remaining_rows(node):
        return sorted(row_id for _, row_id in node.get_rows() or []) == expected_ids

    def is_true_on_all(predicate, timeout_s):
        return is_true_within(lambda: all(map(predicate, fleet.get_running_nodes())), timeout_s)

    if not is_true_on_all(has_only_remaining_rows, 4):
        report_result(True, f"rows after the leaves: {[list(node.get_rows() or [])[:5] for node in remaining]}")
    if not is_true_on_all(lambda node: list_member_names(node) == [node.name for node in remaining], 20):
        report_result(True, f"members after the leaves: {list(map(list_member_names, remaining))}")
    replace_disk(remaining[1], None)
    remaining[1].start(remaining[:1])
    leavers[0].start(remaining)
    expected_names = [node.name for node in (leavers[0], *remaining)]
    has_returned = is_true_on_all(lambda node: node.is_ready() and list_member_names(node) == expected_names, 30)
    report_result(
        not (has_returned and is_true_on_all(has_only_remaining_rows, 4)),
        f"members after the return: {list(map(list_member_names, fleet.get_running_nodes()))}",
    )
