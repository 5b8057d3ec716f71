"""A follower never tries the second address of its upstream's name, and stays stale beside a healthy agent.

Promise: docs/followers.md (when the upstream fails, the follower fetches from another one); RFC 1123, section 2.3, and
RFC 8305 (a client tries each address of a name). `join` uses all addresses of a name.
Trigger: `--upstream` is a name with the addresses of two agents, and the host of the first stops answering, so its
packets are dropped. With --dual-stack the name has the IPv6 and the IPv4 address of one agent, and IPv6 is dropped.
Expected: within 30 s the follower is fresh, and its DNS no longer has an instance that has stopped since.
--control passes the two addresses as two upstreams.
"""

# case: fixed K1046
# case: fixed K1046 -- --dual-stack

import subprocess
import sys
import time

from followers import Follower
from harness import API_PORT, IS_CONTROL, Fleet, Node, make_upsert, report_result, run_nft
from network_clients import query_dns
from polling import is_true_within

is_dual_stack = "--dual-stack" in sys.argv

fleet = Fleet(3, ["nrt"])
first, second, owner = fleet.nodes
if is_dual_stack:
    second.extra_arguments.append(f"--api-addr=[::1]:{API_PORT}")
first_ip = "::1" if is_dual_stack else first.ip
hosts_file = fleet.directory / "hosts"
hosts_file.write_text(f"{first_ip} localhost\n{second.ip} localhost\n")
subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)

with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    # An agent without a token accepts only an address or "localhost" as Host.
    hosts = [f"[{first_ip}]" if is_dual_stack else first_ip, second.ip] if IS_CONTROL else ["localhost"]
    follower = Follower(fleet, 0, [Node(fleet, "upstream", "", host) for host in hosts])
    match = "ip6 daddr ::1" if is_dual_stack else f"ip daddr {first.ip}"
    run_nft(
        "table inet outage { chain input { type filter hook input priority 0; "
        f"{match} tcp dport {API_PORT} drop; }}; }}"
    )
    time.sleep(3)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    has_recovered = is_true_within(lambda: follower.get_route_ids("web") == [], 30)
    status = follower.get_json("/v1/status")
    assert second.get_route_ids("web") == [], "the second agent is not fresh"
    report_result(
        not has_recovered,
        f"fresh: {status['fresh']}; A records of the stopped instance: {len(query_dns(follower, 'web')[2])}; "
        f"warnings: {status['warnings']}",
    )
