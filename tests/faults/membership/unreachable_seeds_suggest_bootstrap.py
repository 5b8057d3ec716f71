"""A new agent whose packets cannot pass names no cause, and suggests founding a cluster.

Promise: docs/runbook.md, "`zroute status` shows the cause as a warning", with timeouts among the causes.
Triggers, one for each of four agents: a device MTU of 1,200, as of WireGuard inside a tunnel of 1,280; a firewall that
drops outgoing UDP; one that drops incoming UDP; an IPv6 `gossip-addr` with IPv4 seeds.
Expected: within 25 s a warning or a log line names a seed's address, and none suggests `bootstrap`.
Got: all four say only "has reached no member of a fleet; check `join`, or start the first server with `bootstrap`".
--control gives each a wrong cluster key instead, for which there is a warning.
"""

# case: fixed

import subprocess
import time

from bridged_network import BridgedFleet, format_address
from harness import IS_CONTROL, ZROUTE, report_result

FIREWALL = "nft 'table ip firewall {{ chain rules {{ type filter hook {} priority 0; udp dport 7401 drop; }}; }}'"
SETUP_COMMANDS = {
    "mtu": "ip link set eth0 mtu 1200",
    "egress": FIREWALL.format("output"),
    "ingress": FIREWALL.format("input"),
    "family": "true",
}

with BridgedFleet(2) as fleet:
    seeds = list(fleet.nodes)
    newcomers = [fleet.add_node(name, "nrt") for name in SETUP_COMMANDS]
    for node in newcomers:
        if IS_CONTROL:
            node.key_file = fleet.directory / f"{node.name}.key"
            node.key_file.write_bytes(subprocess.check_output([ZROUTE, "keygen"]))
        else:
            node.run_in_namespace(SETUP_COMMANDS[node.name])
            node.gossip_address = format_address(node.ipv6 if node.name == "family" else node.ip)
        node.start(seeds)
    time.sleep(25)
    assert not any(node.is_ready() for node in newcomers), "an agent has joined despite its fault"
    reports = {node.name: " ".join(node.get_warnings()) + node.log_path.read_text() for node in newcomers}
    silent_names = [
        name
        for name, report in reports.items()
        if not any(seed.gossip_address in report for seed in seeds) or "`bootstrap`" in report
    ]
    report_result(
        bool(silent_names), f"no cause for {silent_names}; warnings: {[node.get_warnings() for node in newcomers]}"
    )
