"""Agents discard their stored removal if the peers that missed it are ready first, so a stopped instance is routed
again.

Promises: P6 (a server that has shown a stop never routes to that instance, also across its own restart),
docs/runbook.md (a removal purges everywhere). It is K6 within `retention` and with one disk loss.
Trigger: two agents are down. The owner stops an instance, loses its disk and is removed. The other agents stop. The
absent agents start first, and the others once they are ready, all with their disks and tables. The name joins with an
empty disk.
--last-server instead removes all peers on one agent, restarts that agent, and then starts the absent one.
--control starts the absent agents last, or omits the restart of --last-server.
Expected: no server routes to the stopped instance.
"""

# case: fixed K147
# case: fixed K147 -- --last-server

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, run_checked
from lifecycle import start_nodes
from polling import is_true_within

IS_LAST_SERVER = "--last-server" in sys.argv


with Fleet(3 if IS_LAST_SERVER else 5) as fleet:
    owner, *others = fleet.nodes
    peers, absent_nodes = others[: len(others) // 2], others[len(others) // 2 :]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    for node in absent_nodes:
        node.kill()
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20)
    replace_disk(owner, None)
    for node in [owner, *absent_nodes] if IS_LAST_SERVER else [owner]:
        wait_until(lambda: peers[0].run_cli("member", "remove", node.name).returncode == 0, 30)
    time.sleep(4)
    if IS_LAST_SERVER:
        if not IS_CONTROL:
            peers[0].kill(signal.SIGTERM)
            start_nodes(*peers)
        start_nodes(*absent_nodes)
    else:
        for peer in peers:
            peer.kill(signal.SIGTERM)
        for nodes in (peers, absent_nodes) if IS_CONTROL else (absent_nodes, peers):
            start_nodes(*nodes)
    start_nodes(owner)
    is_true_within(lambda: peers[0].get_route_ids("web"), 8)
    answers = get_answers(peers, "web")
report_result(any(answers.values()), f"fresh routes on the servers that saw the stop and the removal: {answers}")
