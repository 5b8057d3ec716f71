"""An agent that starts at a new address takes its own heartbeats for a live namesake, exits, and keeps the dead host
routed.

Promise: P7, crates/zroute-proto/README.md, a dead server's instances are unroutable within 15 s; docs/guarantees.md;
crates/zroute-proto/README.md, docs/configuration.md, an agent exits only if its name is alive at another address;
docs/deployment.md.
Trigger: a host reboots and comes back with another IP address, 3 s later (or as many seconds as the first argument
says). A supervisor restarts the agent when it exits, as the package's unit does.
Expected: the agent becomes ready, and web-1, which ended with the reboot, is unrouted within 15 s.
Got: every 12 s the agent exits with "another live agent has the node name", although no other runs. Meanwhile all peers
give web-1 as a fresh route.
--control keeps the address.
"""

# case: fixed K10

import sys
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result

DOWNTIME_S = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 3)

with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    time.sleep(3)
    owner.simulate_reboot()
    reboot_time, exit_count, routed_s, is_ready = time.monotonic(), 0, 0.0, False
    if not IS_CONTROL:
        owner.ip = "127.1.0.99"
    time.sleep(DOWNTIME_S)
    owner.start()
    while not is_ready and time.monotonic() < reboot_time + 60:
        time.sleep(0.1)
        if not owner.is_running():
            exit_count += 1
            time.sleep(1)
            owner.start()
        if any(peer.get_route_ids("web") for peer in peers):
            routed_s = time.monotonic() - reboot_time
        try:
            is_ready = owner.is_ready()
        except REQUEST_ERRORS:
            pass
    report_result(
        exit_count > 0 or routed_s > 15,
        f"the agent exited {exit_count} times, and is ready: {is_ready}; "
        f"web-1 was a fresh route until {routed_s:.1f} s after the reboot (the wait ends at 60 s)",
    )
