"""`explain` reports a passing check for a `starting` row whose instance has ended with a reboot of its host.

Promise: docs/health.md (a row with `"check_passes": true` can be promoted without a gap).
Trigger: a `starting` row passes its check, and the host reboots. --control only closes the listener.
Expected: `check_passes` is not true.
Got: it stays true on every server, and the promoted row is unhealthy.
"""

# case: fixed K654

import socket

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import is_true_within


def get_explanation(node):
    return node.get_json("/v1/explain/web-1")["instances"][0]


with Fleet(1) as fleet:
    [owner] = fleet.nodes
    with socket.create_server(("127.0.0.2", 8080)):
        owner.commit_changes([make_upsert("web-1", "web", "starting", check={"type": "tcp"})])
        wait_until(lambda: get_explanation(owner).get("check_passes"), 10, "the check passes")
        if not IS_CONTROL:
            owner.simulate_reboot()
    if not IS_CONTROL:
        restart_node(owner)
    is_corrected = is_true_within(lambda: not get_explanation(owner).get("check_passes"), 10)
    reason = get_explanation(owner)["reason"]
report_result(not is_corrected, reason)
