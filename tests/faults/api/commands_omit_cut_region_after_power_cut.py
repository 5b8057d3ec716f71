"""After a power cut, `explain` says that a running instance in a cut-off region "was never written", and no command
shows the cut.

Promises: docs/runbook.md (`explain` names the reason; K81's "never written"), docs/runbook.md (in a cut, `regions`
shows the unreachable regions and `verify` counts the unchecked servers).
Trigger: one of three regions is cut off and keeps running, while the servers of the other two reboot.
--control restarts their agents without a reboot.
Expected: `explain` does not deny the write, and `verify` or `status` shows that servers are missing.
"""

# case: fixed K145

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

with Fleet(6) as fleet:
    isolated_nodes = fleet.nodes[2::3]
    majority_nodes = [node for node in fleet.nodes if node not in isolated_nodes]
    observer = majority_nodes[0]
    isolated_nodes[0].commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    fleet.cut_network(isolated_nodes)
    for node in majority_nodes:
        node.kill()
        if not IS_CONTROL:
            node.simulate_reboot()
    for node in majority_nodes:
        node.start()
    wait_until(lambda: all(node.is_ready() for node in majority_nodes), 60, "the majority is ready")
    explanation, survey = observer.run_cli("explain", "web-1").stdout, observer.run_cli("verify").stdout
    warnings = observer.get_json("/v1/status")["warnings"]
report_result(
    "never written" in explanation or not ("Not checked" in survey or warnings),
    f"{explanation!r} {survey!r} {warnings}",
)
