"""A new server that has started once with a wrong `cluster` cannot start with the right one.

Promise: docs/runbook.md (for a peer with a different cluster name, "Correct `cluster`").
Trigger: a new server's first start lacks the setting, and reaches no member. --control has it in both starts.
Expected: it joins once the setting is corrected.
Got: it exits, since its empty data directory "belongs to cluster "default"".
"""

# case: fixed K655

from harness import IS_CONTROL, Fleet, report_result, wait_until
from polling import is_true_within

SETTING = ["--cluster", "production"]

with Fleet(2, extra_arguments=SETTING) as fleet:
    node = fleet.add_node("new", "nrt")
    node.extra_arguments = SETTING if IS_CONTROL else []
    node.start()
    wait_until(lambda: node.is_ready() or "cluster name" in str(node.get_json("/v1/status")["warnings"]), 20)
    node.kill()
    node.extra_arguments = SETTING
    node.start()
    is_ready = is_true_within(lambda: not node.is_running() or node.is_ready(), 30) and node.is_running()
    last_line = node.log_path.read_text().splitlines()[-1]
report_result(not is_ready, last_line)
