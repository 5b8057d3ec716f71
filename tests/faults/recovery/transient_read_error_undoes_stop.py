"""One failed read of an intact rows.log at a start makes the agent replace it, which loses a row and undoes a stop.

Promises: P1 (an acknowledged write survives its owner's restart and power loss), docs/guarantees.md (a failing disk
fails only writes).
Trigger: all three agents start without tables, as after a power cut. On the owner exactly one read(2) of rows.log
returns EIO (injected by strace); every other read succeeds. --nomem injects ENOMEM, which is no disk damage at all.
--control injects nothing.
Expected: the agent reads again, or exits so that its next start reads the log. All acknowledged rows are listed
afterwards.
"""

# case: fixed K142

import os
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import restart_node

ERROR_NAME = "ENOMEM" if "--nomem" in sys.argv else "EIO"

with Fleet(3) as fleet:
    owner = fleet.nodes[2]
    owner.commit_changes([make_upsert("web-1", "web")])
    for index in range(100):
        owner.commit_changes([make_upsert(f"job-{index}", "job", metadata={"build": os.urandom(100).hex()})])
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_equal_digests(20)
    for node in fleet.nodes:
        node.kill()
        node.table_path.unlink()
    if not IS_CONTROL:
        options = f"-P {owner.data_directory}/rows.log -e trace=read -e inject=read:error={ERROR_NAME}:when=2"
        owner.command_prefix = f"strace -D -f -o /dev/null {options}".split()
    for node in fleet.nodes:
        node.start()
    time.sleep(8)
    owner.command_prefix = []
    restart_node(owner)
    fleet.wait_for_all(lambda node: node.is_ready(), 40)
    fleet.wait_for_equal_digests(20)
    states, routes = get_states(owner, "web"), [node.get_route_ids("web") for node in fleet.nodes]
    row_count, warnings = len(owner.get_rows()), owner.get_json("/v1/status")["warnings"]
report_result(
    states != {"web-1": "stopped", "web-2": "running"},
    f"{row_count} of 102 rows; states: {states}; fresh routes: {routes}; warnings: {warnings}",
)
