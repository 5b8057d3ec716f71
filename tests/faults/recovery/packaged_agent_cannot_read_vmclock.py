"""The packaged agent cannot open /dev/vmclock0, so it does not detect the restore of a snapshot.

Promise: docs/guarantees.md, "Conflicts" (the agent learns of a restore from that device); CHANGELOG.md (only a unit of
one's own must allow it). Without it, K604 applies: a write after the restore can be lost.
Trigger: the device has the mode that Linux gives it, 0600 for root: drivers/ptp/ptp_vmclock.c sets no miscdevice.mode,
and udev has no rule for it. The agent runs as another user without capabilities, as packaging/zroute.service sets.
DeviceAllow= only adds to a cgroup's filter, and grants no file permission. The generation counter then changes.
Expected: the package has a udev rule or a tmpfiles.d line for the device, and the next write has a new writer.
--control gives the device the mode 0644.
"""

# case: fixed K1007

import os
import re
import shutil
import subprocess

from harness import IS_CONTROL, SOURCE_DIRECTORY, ZROUTE, Fleet, make_upsert, report_result
from inspection import get_metric
from vmclock_support import GENERATION_COUNTER_FLAG, GENERATION_COUNTER_OFFSET, create_device, write_word

USER_ID = 65534

fleet = Fleet(1)
agent = fleet.nodes[0]
create_device(fleet.directory, 0o644 if IS_CONTROL else 0o600, GENERATION_COUNTER_FLAG)
# What the installation runs, with the agent's id in place of the package's user and groups.
rules = re.sub(r"(?<= )zroute\S*", str(USER_ID), (SOURCE_DIRECTORY / "packaging/debian/tmpfiles.conf").read_text())
subprocess.run(["systemd-tmpfiles", "--create", "--prefix=/dev", "-"], input=rules, text=True, check=True)
for path in (fleet.directory, fleet.key_file):
    os.chown(path, USER_ID, USER_ID)
# The user may lack access to the directory of the program.
program = shutil.copy(ZROUTE, fleet.directory)
agent.command_prefix = f"setpriv --reuid={USER_ID} --regid={USER_ID} --clear-groups --bounding-set=-all".split()
agent.command_prefix += ["sh", "-c", f'shift; exec {program} "$@"', "sh"]
with fleet:
    agent.commit_changes([make_upsert("web-1", "web")])
    previous_count = get_metric(agent, "zroute_writers")
    write_word(GENERATION_COUNTER_OFFSET, 1)
    agent.commit_changes([make_upsert("web-2", "web")])
    writer_count, warnings = get_metric(agent, "zroute_writers"), agent.get_json("/v1/status")["warnings"]
    log_lines = [line for line in agent.log_path.read_text().splitlines() if "virtual machine" in line]
    report_result(
        writer_count == previous_count,
        f"zroute_writers: {previous_count:.0f}, then {writer_count:.0f}; status warnings: {warnings}; log: {log_lines}",
    )
