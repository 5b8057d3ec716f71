"""A seed name with both A and AAAA records keeps a warning on a healthy IPv4 fleet.

Promise: docs/configuration.md (`join` takes host names), docs/monitoring.md (ZrouteAgentWarning fires after 15 min of
any warning).
Trigger: the name in `join` resolves to each seed's IPv4 and IPv6 addresses, and `gossip-addr` is IPv4.
Expected: the agents skip the IPv6 addresses, since the name also has usable ones.
Got: each hub keeps dialing them, and after 75 s, which is longer than such a warning lasts, still has the warning.
--control has no IPv6 records.
"""

# case: fixed

import time

from bridged_network import BridgedFleet, replace_system_file
from harness import IS_CONTROL, report_result

fleet = BridgedFleet(3)
seed_ips = [ip for node in fleet.nodes[:2] for ip in ([node.ip] if IS_CONTROL else [node.ip, node.ipv6])]
replace_system_file("/etc/hosts", "".join(f"{ip} seeds.test\n" for ip in seed_ips))
replace_system_file("/etc/host.conf", "multi on\n")
for node in fleet.nodes:
    node.join_addresses = ["seeds.test:7401"]
with fleet:
    time.sleep(75)
    assert fleet.nodes[0].run_cli("verify").returncode == 0, "the fleet is not consistent"
    warnings = {node.name: node.get_warnings() for node in fleet.nodes}
    report_result(any(warnings.values()), f"warnings after 75 s: {warnings}")
