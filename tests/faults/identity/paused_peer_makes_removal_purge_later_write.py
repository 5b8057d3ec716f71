"""A removal that a paused agent reads late purges a write that was acknowledged after the removal.

Promises: P1; docs/runbook.md ("A removal purges no write that was acknowledged after it").
Trigger: a cut separates the owner and two holders from the remover and a relay. The relay is paused during the removal.
The owner then writes a row, and loses its disk. The relay resumes, the remover's agent restarts, and the cut ends.
--no-restart keeps the remover running, so that the result depends on which agent the holders hear first.
--control does not pause the relay.
Expected: the owner recovers the row that it wrote after the removal.
"""

# case: fixed K340

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import restart_node
from polling import is_true_within

with Fleet(5, regions=["nrt"]) as fleet:
    relay, remover, *holders, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    fleet.cut_network([relay, remover])
    wait_until(lambda: is_dead(remover, owner), 20, "the remover counts the owner as dead")
    time.sleep(2)
    if not IS_CONTROL:
        relay.pause()
    run_checked(remover, "member", "remove", owner.name)
    time.sleep(1)
    owner.commit_changes([make_upsert("web-2", "web")])
    wait_until(lambda: all("web-2" in (node.get_route_ids("web") or []) for node in holders), 10, "the write arrives")
    replace_disk(owner, None)
    wait_until(lambda: all(is_dead(node, owner) for node in holders), 20, "the holders see the death")
    time.sleep(1)
    relay.resume()
    time.sleep(2)
    if "--no-restart" not in sys.argv:
        remover.kill(signal.SIGTERM)
        remover.start()
        time.sleep(3)
    fleet.heal_network()
    wait_until(lambda: all(node.get_json("/v1/status")["alive_count"] == 4 for node in holders), 30, "the heal")
    time.sleep(4)
    restart_node(owner)
    is_true_within(lambda: all("web-2" in (node.get_route_ids("web") or []) for node in fleet.nodes), 8)
    row_ids = {node.name: [key[1] for key in node.get_rows() or {}] for node in fleet.nodes}
report_result(not all("web-2" in ids for ids in row_ids.values()), f"rows: {row_ids}")
