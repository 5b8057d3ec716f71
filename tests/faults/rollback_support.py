"""Runs the rollback with the commands of docs/runbook.md: to 0.1.0, or with --previous to 0.2.0."""

import copy
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import harness
from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, Fleet, Node, report_result
from operator_helpers import becomes_true, create_backup

IS_PREVIOUS = "--previous" in sys.argv
FIRST_PROGRAM = Path(os.environ["ZROUTE_OLD_BIN_DIR"]) / "zroute"
OLD_PROGRAM = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute" if IS_PREVIOUS else FIRST_PROGRAM
SECTION = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("### Rollback to")[1].split("\n#")[0]
SERVICE_USER = re.findall(r"^User=(.+)", (SOURCE_DIRECTORY / "packaging/zroute.service").read_text(), re.MULTILINE)[0]
# The host may lack the users that the runbook names, so they get these ids.
USER_IDS, OTHER_USER_ID = {"root": 0, SERVICE_USER: 64000}, 64001


def find_command(prefix: str) -> str:
    """Return the line of the runbook's section that starts with prefix."""
    return next(line.strip(" &") for line in SECTION.splitlines() if line.lstrip().startswith(prefix))


def list_server_commands() -> list[list[str]]:
    """Return the commands of the runbook's block that converts the log, in order."""
    (block,) = [block for block in SECTION.split("```")[1::2] if "downgrade-log" in block]
    return [shlex.split(line.strip(" &")) for line in block.strip().splitlines()[1:]]


def check_log_is_refused(node: Node) -> None:
    """Start the earlier release on a copy of the stopped node's data directory, with a table of its own."""
    clone = copy.copy(node)
    clone.data_directory, clone.table_path = create_backup(node), node.table_path.with_suffix(".copy")
    clone.log_path = clone.data_directory.with_suffix(".log")
    content = (clone.data_directory / "rows.log").read_bytes()
    installed_program, harness.ZROUTE = harness.ZROUTE, OLD_PROGRAM
    clone.start()
    harness.ZROUTE = installed_program
    has_exited = becomes_true(lambda: not clone.is_running(), 20)
    is_refused = has_exited and clone.process.returncode == 1 and "log has format version" in clone.log_path.read_text()
    if not is_refused or (clone.data_directory / "rows.log").read_bytes() != content:
        report_result(True, f"the earlier release has not refused the log of {node.name}, or has changed it")


def run_as_user(node: Node, user: str, arguments: Sequence[str]) -> None:
    """Run the installed zroute as user, on a data directory that belongs to the service's user, as it must afterwards."""
    service_id, user_id = USER_IDS[SERVICE_USER], USER_IDS.get(user, OTHER_USER_ID)
    subprocess.run(["chown", "-R", f"{service_id}:{service_id}", node.data_directory], check=True)
    # Only root may have access to the build directory.
    node.fleet.directory.chmod(0o755)
    program = shutil.copy(harness.ZROUTE, node.fleet.directory / "installed-zroute")
    values = {"/var/lib/zroute": node.data_directory, "0.2.0": "0.2.0" if IS_PREVIOUS else "0.1.0"}
    command = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups", program]
    command += [values.get(argument, argument) for argument in arguments]
    result = subprocess.run([*node.command_prefix, *command], capture_output=True, text=True)
    if result.returncode != 0:
        report_result(True, f"on {node.name}, {command} failed: {result.stdout}{result.stderr}")
    if foreign_paths := [path for path in node.data_directory.iterdir() if path.stat().st_uid != service_id]:
        report_result(True, f"{foreign_paths} do not belong to the user {SERVICE_USER}")


def run_server_commands(nodes: Sequence[Node]) -> None:
    """Run each of the runbook's commands on all nodes, which have this release installed."""
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for command in list_server_commands():
        for node in nodes:
            match command:
                case ["systemctl", "stop", "zroute"]:
                    node.kill(signal.SIGTERM)
                    check_log_is_refused(node)
                case ["runuser", "-u", user, "--", "zroute", *arguments]:
                    run_as_user(node, user, arguments)
                case ["dpkg", *_, "--install", _]:
                    harness.ZROUTE = OLD_PROGRAM
                case ["systemctl", "start", "zroute"]:
                    if not node.is_running():
                        node.start()
                case _:
                    raise ValueError(f"the runbook has the unsupported command {command}")
    for node in nodes:
        if not node.is_running() or str(OLD_PROGRAM) not in node.process.args:
            report_result(True, f"{node.name} does not run the earlier release after the runbook's commands")


def roll_back_fleet(fleet: Fleet, nodes: Sequence[Node] = ()) -> None:
    """Roll back nodes, or all of the fleet's, and require that they are all ready within 60 s."""
    nodes = nodes or fleet.nodes
    run_server_commands(nodes)
    if not becomes_true(lambda: all(node.is_ready() for node in nodes), 60):
        report_result(True, "the agents are not ready 60 s after the rollback")
