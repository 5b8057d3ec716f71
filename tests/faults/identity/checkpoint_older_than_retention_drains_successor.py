"""A peer that was off for longer than `retention` gives a purged server's rows and drain to the new server of that name.

Promise: docs/runbook.md (Dead server: a new server with that name and an empty disk starts without those rows, their
drain and their mutes. "The same holds after a purge", while any server remembers the name).
Trigger: a drained server dies, and one of its three peers is powered off. The other two purge the server, and remember
that. The peer boots, and then a new server takes the name and runs an instance. The two purging peers are down for
15 s at its start, which only makes a race certain that also shows without. --control boots the peer last.
Expected: the instance is routed, as in 0.4.0.
Got: the new server lists the old row and is drained, so its app has fresh empty answers on every server.
Cause: the checkpoint's pages no longer expire, so the peer has a detached replica, from which the new server recovers.
`resolve_purges` (zroute-proto/src/node/removals.rs) needs a live member whose record still has no writer, and otherwise
forgets the purge.
"""

# case: open-strict K1282

import signal
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_member, get_states, run_checked
from lifecycle import start_nodes

with Fleet(4, extra_arguments=["--retention=10s"]) as fleet:
    server, absent_peer, *purging_peers = fleet.nodes
    observer = purging_peers[0]
    server.commit_changes([make_upsert("old-1", "old")])
    run_checked(server, "drain", "--wait")
    absent_peer.kill(signal.SIGTERM)
    absent_peer.simulate_reboot()
    server.simulate_reboot()
    delete_state(server)
    time.sleep(36)
    assert not observer.get_rows(), "the observer has not purged the server"
    if not IS_CONTROL:
        start_nodes(absent_peer)
        time.sleep(3)
    for peer in purging_peers:
        peer.kill(signal.SIGTERM)
    server.start([absent_peer, observer] if IS_CONTROL else [absent_peer])
    time.sleep(15)
    start_nodes(*purging_peers)
    wait_until(server.is_ready, 40, "the new server is ready")
    if IS_CONTROL:
        start_nodes(absent_peer)
    time.sleep(3)
    server.commit_changes([make_upsert("web-1", "web")])
    time.sleep(5)
    answers, verdict = get_answers(fleet.nodes, "web"), get_member(observer, server.name)["verdict"]
    report_result(
        any(answer != ["web-1"] for answer in answers.values()),
        f"routes: {answers}; the server is {verdict}; old rows: {get_states(observer, 'old')}",
    )
