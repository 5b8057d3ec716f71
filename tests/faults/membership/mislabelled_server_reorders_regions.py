"""One server in Tokyo that is labelled as London, and has no rows, moves Tokyo's traffic from Sydney to London.

Promise (docs/configuration.md): one server with a wrong `region` changes no order of regions, and a warning names it.
Trigger: that server becomes a hub of London, so the script tries several names. --control puts them in London.
Expected: Sydney stays first, `zroute regions` keeps London's RTT, and a warning names that server and no other.
"""

# case: fixed

import time

from delayed_network import DelayedNetwork
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

RTTS_MS = {("nrt", "syd"): 110, ("nrt", "lhr"): 220, ("syd", "lhr"): 270}
LOCATION = "lhr" if IS_CONTROL else "nrt"


def list_far_servers(node):
    warnings = [warning for warning in node.get_json("/v1/status")["warnings"] if "check their `region`" in warning]
    return [entry.split()[0] for warning in warnings for entry in warning.rsplit(": ", 1)[1].split(",")]


network = DelayedNetwork()
fleet = Fleet(12, ("nrt", "syd", "lhr"))
network.set_region_rtts(fleet.nodes, RTTS_MS)
with fleet:
    tokyo, sydney, london = fleet.nodes[:3]
    sydney.commit_changes([make_upsert("in-sydney", "web")])
    london.commit_changes([make_upsert("in-london", "web")])
    wait_until(lambda: tokyo.get_route_ids("web") == ["in-sydney", "in-london"], 20)
    for index in range(6):
        node = fleet.add_node(f"extra-{index}", LOCATION)
        network.set_region_rtts(fleet.nodes, RTTS_MS)
        node.region = "lhr"
        node.start()
        node.region = LOCATION
        end_time = time.monotonic() + 8
        while time.monotonic() < end_time:
            route_ids = tokyo.get_route_ids("web")
            if route_ids and route_ids[0] == "in-london":
                report_result(True, f"with {node.name}, Tokyo routes to {route_ids}")
            time.sleep(0.02)
        try:
            wait_until(lambda node=node: list_far_servers(tokyo) == ([] if IS_CONTROL else [node.name]), 20)
        except TimeoutError:
            report_result(True, f"with {node.name}, Tokyo's warning names {list_far_servers(tokyo)}")
        links = tokyo.get_json("/v1/regions")["regions"][0]["links"]
        if any(link["region"] == "lhr" and link["rtt_ms"] < RTTS_MS["nrt", "lhr"] / 2 for link in links):
            report_result(True, f"with {node.name}, Tokyo lists the links {links}")
        node.kill()
    report_result(False, "Sydney stayed first")
