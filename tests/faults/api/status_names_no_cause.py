"""`zroute status` has no warning for two causes that the documents say it names, and `explain` then states a falsehood.

Promises: docs/runbook.md (status shows why an agent is not ready, "first server" included), docs/concepts.md (it warns
while no peer is heard), docs/cli.md.
Trigger 1: all servers start with the same `join` and none has `bootstrap`. Trigger 2: a server reboots during a network
cut.
--control uses a wrong key and a cut without a reboot instead, for which there are warnings.
Expected: a warning in both cases, and no claim that a running app was never written.
Got: no warning; `explain web` prints "It was never written, or was deleted."
"""

# case: fixed K81

import subprocess
import time

from harness import IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result

with Fleet(3) as fleet:
    owner, _, isolated = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    fleet.cut_network([isolated])
    new_nodes = [fleet.add_node(f"new-{index}", "fra") for index in range(2)]
    if IS_CONTROL:
        new_nodes[0].key_file = fleet.directory / "other.key"
        new_nodes[0].key_file.write_bytes(subprocess.check_output([ZROUTE, "keygen"]))
    else:
        isolated.simulate_reboot()
        isolated.start()
    for node in new_nodes:
        node.start(new_nodes)
    time.sleep(25)
    warnings = {
        "not ready": new_nodes[0].get_json("/v1/status")["warnings"],
        "cut off": isolated.get_json("/v1/status")["warnings"],
    }
    explanation = isolated.run_cli("explain", "web").stdout.split("\n")[0]
report_result(
    not all(warnings.values()) or "never written" in explanation, f"warnings {warnings}; explain: {explanation}"
)
