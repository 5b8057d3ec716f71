"""A table that is not on tmpfs turns fresh again after a reboot, when the new uptime reaches that of its last renewal.

Promise: docs/guarantees.md, "After a host's reboot, its rows are unroutable until they are written again";
docs/concepts.md.
Trigger: table-path is on a disk, which the agent accepts. The host reboots, and its new agent reaches no peer. A time
namespace gives the new agent and the reader a monotonic clock that starts 3 s below the previous boot's last value.
Expected: no fresh route to the instance of the previous boot, or an agent that refuses the path.
Got: ZROUTE_OK for 5 s.
--control has the table on tmpfs, so that the reboot deletes it. TMPDIR must not be on tmpfs.
"""

# case: fixed K34

import ast
import subprocess
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import Table
from polling import sample_values

if "--read" in sys.argv:
    try:
        reader = Table(sys.argv[-1])
        print(sample_values(lambda: reader.count_routes("web")[0], 12))
    except OSError:
        print([(0, "no table")])
    sys.exit()

fleet = Fleet(2)
node = fleet.nodes[0]
if not IS_CONTROL:
    assert subprocess.check_output(["stat", "-f", "-c%T", fleet.directory]).strip() != b"tmpfs", "TMPDIR is on tmpfs"
    node.table_path = fleet.directory / "table"
    node.start([], bootstrap=True)
    wait_until(lambda: not node.is_running() or node.is_ready(), 20, "the first start ends")
    if not node.is_running():
        report_result(False, f"the agent refuses the path: {node.log_path.read_text()[-200:]}")
    node.kill()
with fleet:
    node.commit_changes([make_upsert("web-1", "web")])
    time.sleep(2)
    node.kill()
    content = node.table_path.read_bytes()
    node.simulate_reboot()
    if not IS_CONTROL:
        node.table_path.touch(mode=0o640)
        node.table_path.write_bytes(content)
    node.command_prefix = ["unshare", "--time", "--monotonic=-3", "--fork", "--kill-child", *node.command_prefix]
    fleet.cut_network([node])
    node.start()
    samples = ast.literal_eval(
        subprocess.check_output([*node.command_prefix, sys.executable, __file__, "--read", node.table_path], text=True)
    )
    report_result(any(status == "OK" for _, status in samples), f"lookups by seconds since the reboot: {samples}")
