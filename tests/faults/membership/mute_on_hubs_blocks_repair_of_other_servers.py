"""A mute on a region's two hubs ends the repair of that owner's rows on a server that has muted nobody.

Promise: P1, P8 (a change reaches every connected server), docs/concepts.md, docs/protocol.md, docs/quarantine.md (a
mute acts on one agent).
Trigger: the two hubs of a region of three mute an owner in another region. The third server is cut off for 3 s, and
meanwhile the owner stops an instance. With --reboot, the third server reboots instead.
Expected: the third server has the owner's rows soon after the heal.
Got: it gives fresh routes to the stopped instance until the hubs unmute. After --reboot it never routes to the owner.
--control leaves the mutes out. --full waits for P8's whole 120 s.
"""

# case: fixed K1
# case: fixed K1 -- --reboot

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, is_hub
from polling import measure_wait

TIMEOUT_S = 125 if "--full" in sys.argv else 45

with Fleet(9) as fleet:
    owner = fleet.nodes[1]
    region = [node for node in fleet.nodes if node.region == "nrt"]
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == 2, 10)
    time.sleep(8)
    wait_until(lambda: sum(map(is_hub, region)) == 2, 20, "two hubs")
    observer = next(node for node in region if not is_hub(node))
    if "--control" not in sys.argv:
        for hub in filter(is_hub, region):
            hub.run_cli("mute", owner.name, check=True)
    if "--reboot" in sys.argv:
        observer.simulate_reboot()
        owner.commit_changes([make_upsert("web-1", "web", "stopped")])
        observer.start()
    else:
        fleet.cut_network([observer])
        owner.commit_changes([make_upsert("web-1", "web", "stopped")])
        time.sleep(3)
        fleet.heal_network()
    elapsed_s = measure_wait(lambda: observer.get_route_ids("web") == ["web-2"], TIMEOUT_S)
    print(get_answers(fleet.nodes, "web"), "warnings:", observer.get_json("/v1/status")["warnings"])
    if elapsed_s is None:
        report_result(
            True,
            f"{observer.name}, which muted nobody, answers {observer.get_route_ids('web')} after {TIMEOUT_S} s; "
            "expected ['web-2']",
        )
    report_result(False, f"{observer.name} had the stop after {elapsed_s:.1f} s")
