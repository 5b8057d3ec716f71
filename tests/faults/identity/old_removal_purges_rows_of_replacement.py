"""After one agent's pause and another's restart, an old removal purges the rows of the server that replaced the name.

Promises: P1, R1; docs/runbook.md ("A removal purges no write that was acknowledged after it").
Trigger: a dead server is removed. One agent is paused while the name starts with an empty disk and writes a row.
Another agent stops before that pause ends, and starts after it. The network has no fault.
A third agent is down during that start, so that the removal comes from the paused one. --no-second-restart omits that.
The replacement loses its disk before that start. --alive keeps it running, and polls the routes instead.
--control does not pause the agent.
Expected: the replacement recovers its row; with --alive, no lookup lacks the route.
"""

# case: fixed K340

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import is_true_within

with Fleet(4, regions=["nrt"]) as fleet:
    paused, restarted, other, owner = fleet.nodes
    owner.commit_changes([make_upsert("old-1", "old")])
    fleet.wait_for_equal_digests(20)
    replace_disk(owner, None)
    wait_until(lambda: restarted.run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(1)
    if not IS_CONTROL:
        paused.pause()
    restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: restarted.get_route_ids("web"), 20, "the write arrives")
    restarted.kill(signal.SIGTERM)
    time.sleep(4)
    paused.resume()
    wait_until(lambda: paused.get_route_ids("web"), 20, "the paused agent has the row")
    time.sleep(2)
    if "--no-second-restart" not in sys.argv:
        other.kill(signal.SIGTERM)
    if "--alive" in sys.argv:
        restarted.start()
        deadline, answers = time.monotonic() + 8, []
        while time.monotonic() < deadline:
            answers.append(paused.get_route_ids("web"))
            time.sleep(0.002)
        wrong_answers = [answer for answer in answers if answer != ["web-1"]]
        report_result(bool(wrong_answers), f"{len(wrong_answers)} of {len(answers)} lookups: {wrong_answers[:3]}")
    replace_disk(owner, None)
    restart_node(restarted)
    time.sleep(2)
    if not other.is_running():
        restart_node(other)
    time.sleep(3)
    restart_node(owner)
    is_true_within(lambda: all(node.get_route_ids("web") for node in fleet.nodes), 8)
    row_ids = {node.name: [key[1] for key in node.get_rows() or {}] for node in fleet.nodes}
report_result(not all("web-1" in ids for ids in row_ids.values()), f"rows: {row_ids}")
