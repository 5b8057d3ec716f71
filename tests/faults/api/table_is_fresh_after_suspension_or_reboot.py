"""A reader takes a table as fresh although its host has been suspended or rebooted since the last renewal.

Promise: docs/concepts.md (all answers are stale once the agent has not run for 5 s), docs/guarantees.md (after a reboot
a host's rows are unroutable).
Trigger: the reader's time namespace has the clocks of a host that was suspended for 60 s right after the agent's last
renewal. With --reboot the table is on a disk, and the reader instead has another boot ID at the same uptime.
Expected: a stale answer, or with --reboot no route at all. A reader without the trigger, which runs later, is fresh.
TMPDIR must not be on tmpfs.
"""

# case: fixed K34 -- --reboot
# case: fixed K94

import subprocess
import sys

from harness import Fleet, make_upsert, report_result
from library_client import Table

if "--read" in sys.argv:
    try:
        print(Table(sys.argv[-1]).count_routes("web")[0])
    except OSError:
        print("no table")
    sys.exit()


def read_status(command_prefix):
    command = [*command_prefix, sys.executable, __file__, "--read", node.table_path]
    return subprocess.check_output(command, text=True).strip()


IS_REBOOT = "--reboot" in sys.argv
fleet = Fleet(1)
node = fleet.nodes[0]
if IS_REBOOT:
    assert subprocess.check_output(["stat", "-f", "-c%T", fleet.directory]).strip() != b"tmpfs", "TMPDIR is on tmpfs"
    node.table_path = fleet.directory / "table"
with fleet:
    node.commit_changes([make_upsert("web-1", "web")])
    node.kill()
    if IS_REBOOT:
        content = node.table_path.read_bytes()
        node.simulate_reboot()
        node.table_path.write_bytes(content)
    status = read_status(node.command_prefix if IS_REBOOT else ["unshare", "--time", "--boottime=60", "--fork"])
    assert read_status([]) == "OK", "the table has expired by itself"
    report_result(status != ("no table" if IS_REBOOT else "STALE"), f"the lookup gave {status}")
