"""An agent whose table files are deleted before it is ready exits when it would become ready.

Promise: "An agent recreates its table file if that is deleted" (CHANGELOG.md).
Expected: the agent becomes ready, and the table exists.
Got: exit status 1, "cannot publish table-path ...: No such file or directory".

--control deletes the files after the agent is ready.
"""

# case: fixed K61

import sys

from harness import Fleet, report_result, wait_until
from inspection import read_log_tail

with Fleet(2) as fleet:
    node = fleet.nodes[1]
    node.simulate_reboot()
    fleet.cut_network([node])
    node.start()
    wait_until(lambda: node.get_json("/v1/status"), 20, "the agent listens")
    if "--control" in sys.argv:
        fleet.heal_network()
        wait_until(node.is_ready, 30, "the agent is ready")
    for path in node.table_path.parent.glob(node.table_path.name + "*"):
        path.unlink()
    fleet.heal_network()
    wait_until(lambda: not node.is_running() or (node.is_ready() and node.table_path.exists()), 40, "the start ends")
    report_result(not node.is_running(), read_log_tail(node, 1))
