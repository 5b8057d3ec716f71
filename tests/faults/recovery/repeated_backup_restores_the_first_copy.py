"""The runbook's restore installs the first backup, however often its backup command has run since.

Promise: docs/runbook.md (Backup and restore), which also says to repeat a copy that reports a vanished file.
Trigger: a fleet of one server runs the documented backup command, writes web-2 and stops web-1, and runs it again. It then
loses its disk and table, and runs the documented restore. --control omits the first backup.
Expected: the rows as of the last backup.
Got: `cp -a` has put the second backup into a subdirectory of the first. web-2 is lost, and web-1 is a fresh route again.
"""

# case: fixed K1006

import re
import signal
import subprocess

from disks import replace_disk
from harness import IS_CONTROL, SOURCE_DIRECTORY, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, run_checked

section = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("## Backup and restore")[1].split("\n## ")[0]
backup_commands, restore_commands = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def run_commands(node, commands):
    """Run the lines of commands with the node's paths. The caller stops and starts the agent."""
    lines = [line for line in commands.splitlines() if not line.startswith("systemctl")]
    script = "\n".join(lines).replace("/backup", str(node.fleet.directory / "backup"))
    subprocess.run(["sh", "-ec", script.replace("/var/lib/zroute", str(node.data_directory))], check=True)


fleet = Fleet(1)
[node] = fleet.nodes
node.data_directory = fleet.directory / "zroute"
(fleet.directory / "backup").mkdir()
with fleet:
    node.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        run_commands(node, backup_commands)
    node.commit_changes([make_upsert("web-2", "web")])
    run_checked(node, "stop", "web-1")
    expected_states = get_states(node, "web")
    run_commands(node, backup_commands)
    node.kill(signal.SIGTERM)
    replace_disk(node, None)
    node.data_directory.mkdir()
    # A restore must also work beside the directories that earlier ones have moved away.
    for _ in range(3):
        run_commands(node, restore_commands)
    node.start()
    wait_until(node.is_ready, 30, "the restored agent is ready")
    states = get_states(node, "web")
    report_result(
        states != expected_states,
        f"the last backup had {expected_states}; the restored rows are {states}, with the routes {node.get_route_ids('web')}",
    )
