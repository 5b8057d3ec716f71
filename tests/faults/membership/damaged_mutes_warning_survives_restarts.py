"""If no peer holds its mutes, an agent never repairs a damaged muted.json, and warns after every restart.

Promise (docs/storage.md, muted.json): the agent "warns until its next restart".
Trigger: a server mutes and unmutes an owner. All agents stop, its muted.json is truncated, and all start.
Expected: no warning about muted.json after one more restart.
--control keeps the peers running.
"""

# case: fixed K481

import time

from harness import IS_CONTROL, Fleet, report_result
from inspection import run_checked
from lifecycle import try_restart_node

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    run_checked(observer, "mute", owner.name)
    run_checked(observer, "unmute", owner.name)
    time.sleep(1)
    stopped_nodes = [observer] if IS_CONTROL else fleet.nodes
    for node in stopped_nodes:
        node.kill()
    (observer.data_directory / "muted.json").write_text("")
    for node in stopped_nodes:
        node.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 30)
    time.sleep(4)
    assert try_restart_node(observer)
    time.sleep(2)
    warnings = observer.get_json("/v1/status")["warnings"]
report_result(any("muted.json" in warning for warning in warnings), f"warnings after the next restart: {warnings}")
