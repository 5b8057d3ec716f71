"""A new agent whose `join` address is a load balancer never joins if its first packet is balanced to itself.

Promise: docs/configuration.md (`join` is dialed until the agent is ready), docs/runbook.md (`zroute status` shows the
cause).
Trigger: the balancer is destination NAT in turn over all 4 agents, like a Kubernetes Service. The first flow goes to
the new agent.
Expected: a later attempt reaches one of the 3 ready agents within 60 s.
Got: every attempt has the source port 7401 and renews the same NAT entry, so the agent never joins. It logs nothing,
and its warning suggests `bootstrap`.
--control sends the first flow to a ready agent.
"""

# case: fixed

import re

from bridged_network import BridgedFleet, run_shell
from harness import IS_CONTROL, report_result, run_nft, wait_until

BALANCER_IP = "10.96.0.10"

with BridgedFleet(3) as fleet:
    ready_ips = [node.ip for node in fleet.nodes]
    newcomer = fleet.add_node("new", "nrt")
    backend_ips = [*ready_ips, newcomer.ip] if IS_CONTROL else [newcomer.ip, *ready_ips]
    backends = ", ".join(f"{index} : {ip}" for index, ip in enumerate(backend_ips))
    run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward && ip link set v-new type bridge_slave hairpin on")
    run_nft(
        f"""table ip balancer {{
            chain prerouting {{ type nat hook prerouting priority -100;
                ip daddr {BALANCER_IP} udp dport 7401 counter \\
                    dnat to numgen inc mod {len(backend_ips)} map {{ {backends} }}; }}
            chain postrouting {{ type nat hook postrouting priority 100; ct status dnat masquerade; }}
        }}"""
    )
    newcomer.run_in_namespace(f"ip route add {BALANCER_IP} via 10.7.255.254")
    newcomer.join_addresses = [f"{BALANCER_IP}:7401"]
    newcomer.start()
    try:
        report_result(False, f"the agent was ready after {wait_until(newcomer.is_ready, 60):.1f} s")
    except TimeoutError:
        warnings = newcomer.get_warnings()
    flow_count = re.search(r"counter packets (\d+)", run_shell("nft list table ip balancer"))[1]
    # Another source port is another flow. That shows that the balancer works.
    newcomer.kill()
    newcomer.gossip_address = f"{newcomer.ip}:7411"
    newcomer.start()
    other_port_s = wait_until(newcomer.is_ready, 20, "the start with another port")
    report_result(
        True,
        f"not ready after 60 s, in which the balancer saw {flow_count} flow; "
        f"ready after {other_port_s:.1f} s with another port; warnings: {warnings}",
    )
