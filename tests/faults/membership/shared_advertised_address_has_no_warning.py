"""Agents that all advertise one container address form a fleet that looks healthy, and falls apart with its seed.

Promise: docs/protocol.md, no server's role affects correctness; docs/deployment.md needs a reachable address, which
nothing checks.
Trigger: each agent listens on 172.17.0.2, the first address of a Docker bridge, behind a port that its host publishes.
`advertise-addr` is not set. `join` names the first host, which then dies.
Expected: a warning that members share an address, or else the others keep their routes.
Got: no warning, and `zroute verify` passes. After the seed's death, every server counts all others as dead.
--control sets `advertise-addr`.
"""

# case: fixed

import time

from bridged_network import BridgedFleet
from harness import IS_CONTROL, make_upsert, report_result

CONTAINER_IP = "172.17.0.2"

fleet = BridgedFleet(4)
seed, *survivors = fleet.nodes
for node in fleet.nodes:
    node.run_in_namespace(
        f"ip address add {CONTAINER_IP}/32 dev lo && nft -f -",
        f"""table ip published {{
            chain prerouting {{ type nat hook prerouting priority -100; udp dport 7401 dnat to {CONTAINER_IP}; }}
            chain postrouting {{ type nat hook postrouting priority 100; oif eth0 masquerade; }}
        }}""",
    )
    node.advertise_address = node.gossip_address if IS_CONTROL else None
    node.gossip_address, node.join_addresses = f"{CONTAINER_IP}:7401", [f"{seed.ip}:7401"]
with fleet:
    for node in survivors:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    time.sleep(20)
    warnings = [warning for node in fleet.nodes for warning in node.get_warnings()]
    verify_status = seed.run_cli("verify").returncode
    seed.kill()
    time.sleep(20)
    route_counts = [len(node.get_route_ids("web") or []) for node in survivors]
    report_result(
        not warnings and min(route_counts) < len(survivors),
        f"warnings: {warnings}; verify exited with {verify_status}; after the seed's death the survivors have "
        f"{route_counts} of {len(survivors)} routes",
    )
