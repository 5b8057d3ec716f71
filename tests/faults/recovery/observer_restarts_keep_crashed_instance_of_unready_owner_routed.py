"""Each restart of an observer gives a crashed instance of an unready owner another 25 s as a fresh route.

Promises: README.md (after 25 s without a write, an agent's routes are only last known), docs/health.md (a
failed check ends the route), docs/concepts.md (a fresh answer's routes are running).
Trigger: a checked instance crashes while its agent is in a crash loop and never becomes ready. One observer's agent
restarts with its table every 17 s, as in a series of upgrades.
Expected: from 32 s on, the observer gives no fresh route to the instance, like a server that has not restarted.
Got: it does for as long as its restarts are under 25 s apart.
--no-table deletes the observer's table at each restart.
--control omits the observer's restarts.
"""

# case: fixed K150
# case: open-strict K150 -- --no-table

import signal
import socket
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers

with Fleet(5) as fleet:
    owner, observer, witness, neighbor, _ = fleet.nodes
    with socket.create_server(("127.0.0.2", 8080), backlog=4096):
        owner.commit_changes([make_upsert("web-1", "web", check={"type": "tcp"})])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the instance is routed")
        time.sleep(3)
        owner.kill()
    neighbor.kill()
    start, last_fresh_s = time.monotonic(), {}
    for index in range(1, 25):
        owner.kill()
        owner.start()
        if index % 7 == 0 and not IS_CONTROL:
            observer.kill(signal.SIGTERM)
            if "--no-table" in sys.argv:
                observer.table_path.unlink()
            observer.start()
        time.sleep(2.5)
        assert not owner.is_ready(), "the owner has become ready"
        for name, route_ids in get_answers([observer, witness], "web").items():
            if route_ids == ["web-1"]:
                last_fresh_s[name] = round(time.monotonic() - start)
    assert last_fresh_s[witness.name] < 32, "the witness has not masked the owner"
report_result(
    last_fresh_s[observer.name] >= 32,
    f"last fresh route after the crash: {last_fresh_s[observer.name]} s on the observer, {last_fresh_s[witness.name]} s on the witness",
)
