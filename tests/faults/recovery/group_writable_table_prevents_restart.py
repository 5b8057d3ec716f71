"""An agent cannot restart once its volume has been made writable for its own group.

Trigger: `chmod g+rw` on the table while the agent runs, which is what Kubernetes does to a volume for `fsGroup`. Then
the agent restarts.
Expected: it becomes ready, and its instance is routed. Got: each start exits with "another user can write".
--control leaves the mode.
"""

# case: fixed

import signal

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within

with Fleet(3) as fleet:
    owner, peer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        owner.table_path.chmod(0o660)
    owner.kill(signal.SIGTERM)
    owner.start()
    has_restarted = is_true_within(lambda: owner.is_ready() and peer.get_route_ids("web") == ["web-1"], 12)
    report_result(not has_restarted, f"last log line: {owner.log_path.read_text().splitlines()[-1]}")
