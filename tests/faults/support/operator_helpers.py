"""Helpers for the scripts that follow the runbook's procedures."""

import shutil
import sys
import tempfile
from pathlib import Path

from harness import Node, wait_until

IS_CONTROL = "--control" in sys.argv


def create_backup(node: Node) -> Path:
    backup = Path(tempfile.mkdtemp(dir=node.fleet.directory)) / "data"
    shutil.copytree(node.data_directory, backup, ignore=shutil.ignore_patterns("*.tmp"))
    return backup


def replace_disk(node: Node, backup: Path | None) -> None:
    """Kill the agent, delete its table, and leave it with backup or with no data directory."""
    node.kill()
    node.table_path.unlink(missing_ok=True)
    shutil.rmtree(node.data_directory)
    if backup:
        shutil.copytree(backup, node.data_directory)


def run_checked(node: Node, *arguments: object, **options: object) -> str:
    result = node.run_cli(*arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(
            f"{arguments} on {node.name} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
    return result.stdout


def get_metric(node: Node, series: str) -> float:
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(series + " "))


def becomes_true(predicate, timeout_s: float) -> bool:
    try:
        wait_until(predicate, timeout_s)
    except TimeoutError:
        return False
    return True
