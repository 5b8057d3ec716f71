"""A restarted agent gives fresh routes again to the crashed instance of an owner that it had masked as not ready.

Promises: docs/guarantees.md (the routes of a start that has not ended in time "are only last known until it ends"),
docs/concepts.md, docs/guarantees.md.
Trigger: the crash loop of K140. After a peer has masked the owner, that peer's agent restarts with its table.
--control omits that restart.
Expected: the peer gives no fresh route to the instance after it has masked the owner.
"""

# case: fixed K150

import signal
import socket
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers

with Fleet(5) as fleet:
    owner, observer, _, neighbor, _ = fleet.nodes

    def restart_owner_and_get_routes():
        owner.kill()
        owner.start()
        time.sleep(2.5)
        assert not owner.is_ready()
        return get_answers([observer], "web")[observer.name]

    with socket.create_server(("127.0.0.2", 8080), backlog=4096):
        owner.commit_changes([make_upsert("web-1", "web", check={"type": "tcp"})])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the instance is routed")
        time.sleep(3)
        owner.kill()
    neighbor.kill()
    assert any(restart_owner_and_get_routes() is None for _ in range(14)), "the owner is not masked"
    if not IS_CONTROL:
        observer.kill(signal.SIGTERM)
        observer.start()
    samples = [restart_owner_and_get_routes() for _ in range(8)]
report_result(["web-1"] in samples, f"the observer's fresh routes (None if stale), 2.5 s apart: {samples}")
