"""An unmute during the start after a disk loss lifts all other mutes.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers".
Trigger: a server mutes two owners and loses its disk. It starts while its peers pause, and a client repeats an unmute
of one until it is accepted.
Expected: it routes to that owner and not to the other, also after a restart of all servers.
--late-holder instead pauses only the last peer that has the mutes, until the start has ended without it.
"""

# case: fixed K323
# case: fixed K323 -- --late-holder

import sys
import time

from disks import replace_disk
from harness import Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

with Fleet(3) as fleet:
    unmuted_owner, observer, muted_owner = fleet.nodes
    for owner in (unmuted_owner, muted_owner):
        owner.commit_changes([make_upsert(f"web-{owner.name}", "web")])
        run_checked(observer, "mute", owner.name)
    time.sleep(1)
    replace_disk(observer, None)
    muted_owner.pause()
    if "--late-holder" in sys.argv:
        unmuted_owner.kill()
        unmuted_owner.start([observer])
        observer.start([unmuted_owner])
        wait_until(observer.is_ready, 40)
        run_checked(observer, "unmute", unmuted_owner.name)
    else:
        unmuted_owner.pause()
        observer.start()
        wait_until(lambda: observer.get_json("/v1/status"), 10)
        assert observer.run_cli("unmute", unmuted_owner.name).returncode != 0, "a start without peers took a write"
        unmuted_owner.resume()
        wait_until(lambda: observer.run_cli("unmute", unmuted_owner.name).returncode == 0, 40)
    muted_owner.resume()
    fleet.wait_for_all(Node.is_ready, 40)
    expected = [f"web-{unmuted_owner.name}"]
    for is_restart_due in (False, True):
        if is_restart_due:
            for node in fleet.nodes:
                node.kill()
            for node in fleet.nodes:
                node.start()
        fleet.wait_for_all(Node.is_ready, 40)
        is_true_within(lambda: f"web-{muted_owner.name}" in (observer.get_route_ids("web") or []), 3)
        wait_until(lambda: observer.get_route_ids("web"), 15)
        routes = observer.get_route_ids("web")
        if routes != expected:
            break
report_result(routes != expected, f"routes {routes}, expected {expected}")
