"""Runs the rollback with the commands of docs/runbook.md: to 0.1.0, or with --previous to 0.2.0. It needs jq."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import harness
from harness import API_PORT, SOURCE_DIRECTORY, Fleet, report_result

IS_PREVIOUS = "--previous" in sys.argv
OLD_PROGRAM = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR" if IS_PREVIOUS else "ZROUTE_OLD_BIN_DIR"]) / "zroute"


def run_on_all_nodes(fleet: Fleet, commands: str) -> None:
    for node in fleet.nodes:
        working_directory = fleet.directory / f"{node.name}-rollback"
        working_directory.mkdir(exist_ok=True)
        result = subprocess.run(
            ["sh", "-c", commands.replace("/var/lib/zroute", str(node.data_directory))],
            cwd=working_directory,
            env={"PATH": f"{harness.ZROUTE.parent}:{os.environ['PATH']}", "ZROUTE_API_ADDR": f"{node.ip}:{API_PORT}"},
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            report_result(True, f"on {node.name}, {commands.strip()} failed: {result.stdout}{result.stderr}")


def check_log_is_refused(fleet: Fleet) -> None:
    for node in fleet.nodes:
        log_path = node.data_directory / "rows.log"
        content = log_path.read_bytes()
        node.start()
        is_refused = node.process.wait(20) == 1 and "the log has format version" in node.log_path.read_text()
        if not is_refused or log_path.read_bytes() != content:
            report_result(True, f"the earlier release has not refused the log of {node.name}, or has changed it")


def roll_back_fleet(fleet: Fleet) -> None:
    section = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("### Rollback to")[1].split("\n#")[0]
    save_rows, remove_health, move_log, restore_rows = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    run_on_all_nodes(fleet, save_rows)
    if not IS_PREVIOUS:
        run_on_all_nodes(fleet, remove_health)
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    harness.ZROUTE = OLD_PROGRAM
    check_log_is_refused(fleet)
    run_on_all_nodes(fleet, move_log)
    for node in fleet.nodes:
        node.start()
    run_on_all_nodes(fleet, restore_rows)
