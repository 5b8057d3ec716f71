"""Runs the rollback with the commands of docs/runbook.md: to 0.1.0, or with --previous to 0.2.0."""

import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import harness
from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, Fleet, Node, report_result
from operator_helpers import becomes_true

IS_PREVIOUS = "--previous" in sys.argv
FIRST_PROGRAM = Path(os.environ["ZROUTE_OLD_BIN_DIR"]) / "zroute"
OLD_PROGRAM = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute" if IS_PREVIOUS else FIRST_PROGRAM
SECTION = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("### Rollback to")[1].split("\n#")[0]


def find_command(prefix: str) -> str:
    """Return the line of the runbook's section that starts with prefix."""
    return next(line.strip(" &") for line in SECTION.splitlines() if line.lstrip().startswith(prefix))


def check_log_is_refused(node: Node) -> None:
    log_path = node.data_directory / "rows.log"
    content = log_path.read_bytes()
    node.start()
    is_refused = node.process.wait(20) == 1 and "the log has format version" in node.log_path.read_text()
    if not is_refused or log_path.read_bytes() != content:
        report_result(True, f"the earlier release has not refused the log of {node.name}, or has changed it")


def downgrade_log(node: Node) -> None:
    _, *arguments = find_command("runuser ").split(" -- ")[1].split()
    values = {"/var/lib/zroute": node.data_directory, "0.2.0": "0.2.0" if IS_PREVIOUS else "0.1.0"}
    command = [BIN_DIRECTORY / "zroute", *(values.get(argument, argument) for argument in arguments)]
    result = subprocess.run([*node.command_prefix, *command], capture_output=True, text=True)
    if result.returncode != 0:
        report_result(True, f"on {node.name}, {command} failed: {result.stdout}{result.stderr}")


def roll_back_fleet(fleet: Fleet, nodes: Sequence[Node] = ()) -> None:
    """Roll back nodes, or all of the fleet's, and require that they are all ready within 60 s."""
    nodes = nodes or fleet.nodes
    for node in nodes:
        node.kill(signal.SIGTERM)
    harness.ZROUTE = OLD_PROGRAM
    for node in nodes:
        check_log_is_refused(node)
        downgrade_log(node)
    for node in nodes:
        node.start()
    if not becomes_true(lambda: all(node.is_ready() for node in nodes), 60):
        report_result(True, "the agents are not ready 60 s after the rollback")
