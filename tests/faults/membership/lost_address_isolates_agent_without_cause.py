"""An agent whose host gets another IP address stays isolated, and reports none of its failed sends.

Promise: docs/deployment.md, "After a change of address, a link falls silent and is dialed again".
Trigger: the agent listens on 0.0.0.0 and advertises its host's address, which is then replaced, as by DHCP. With
--bound it listens on that address.
Expected: within 40 s a warning names the address. Without --bound, the agent also reaches its peers again.
Got: every send fails. Its instance stays unroutable everywhere, it stays ready, and it says only that it hears no peer.
--control adds the new address and keeps the old one.
"""

# case: fixed
# case: fixed -- --bound

import re
import sys
import time

from bridged_network import BridgedFleet
from harness import IS_CONTROL, make_upsert, report_result

fleet = BridgedFleet(4)
peer, _, _, moved = fleet.nodes
if "--bound" not in sys.argv:
    moved.advertise_address, moved.gossip_address = moved.gossip_address, "0.0.0.0:7401"
with fleet:
    moved.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    time.sleep(3)
    if not IS_CONTROL:
        moved.run_in_namespace(f"ip address del {moved.ip}/16 dev eth0")
    moved.run_in_namespace("ip address add 10.7.0.99/16 dev eth0")
    time.sleep(40)
    warnings, is_routed = moved.get_warnings(), peer.get_route_ids("web") == ["web-1"]
    error_count = re.search(
        r"^zroute_gossip_send_errors_total (\d+)", moved.send_request("GET", "/metrics")[1].decode(), re.M
    )[1]
    is_ready = moved.is_ready()
    # A restart with the new address shows that the network works.
    moved.kill()
    moved.gossip_address, moved.advertise_address = "10.7.0.99:7401", None
    moved.start()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 30, "the restart at the new address")
    report_result(
        not (is_routed or "--bound" in sys.argv)
        or not (IS_CONTROL or any(moved.ip in warning for warning in warnings)),
        f"after 40 s web-1 is routed: {is_routed}; ready: {is_ready}; {error_count} failed sends; warnings: {warnings}",
    )
