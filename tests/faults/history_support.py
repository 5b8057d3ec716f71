"""Small helpers for the scripts that show one defect each."""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

from harness import REQUEST_ERRORS, Node, make_upsert, wait_until

IS_CONTROL = "--control" in sys.argv


def make_bulk_upserts(row_count: int, random_byte_count: int = 0, app: str = "batch") -> list[dict[str, Any]]:
    """Return upserts whose metadata has random_byte_count incompressible bytes."""
    return [
        make_upsert(f"{app}-{index}", app, metadata={"build": os.urandom(random_byte_count).hex()})
        for index in range(row_count)
    ]


def restart_node(node: Node, timeout_s: float = 40) -> float:
    """Kill the agent if it runs, start it, and return the seconds until it accepts writes."""
    node.kill()
    node.start()
    return wait_until(lambda: node.get_json("/v1/status")["ready"], timeout_s, f"{node.name} is ready")


def back_up_disk(node: Node) -> None:
    shutil.copytree(node.data_directory, f"{node.data_directory}.backup")


def lose_disk_and_table(node: Node, restores_backup: bool = False) -> None:
    node.kill()
    node.table_path.unlink(missing_ok=True)
    shutil.rmtree(node.data_directory)
    if restores_backup:
        shutil.copytree(f"{node.data_directory}.backup", node.data_directory)


def get_clock_prefix(offset: str) -> list[str]:
    """Return a command prefix that shifts only the wall clock of a process, by an offset such as "-2d". It needs faketime."""
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    return [
        "env",
        f"LD_PRELOAD={library}",
        f"FAKETIME={offset}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_DISABLE_SHM=1",
    ]


def is_true_within(predicate: Callable[[], Any], timeout_s: float) -> bool:
    try:
        wait_until(predicate, timeout_s)
    except TimeoutError:
        return False
    return True


def sample_values(
    read_value: Callable[[], Any], duration_s: float, interval_s: float = 0.02
) -> list[tuple[float, Any]]:
    """Return (seconds since the call, value) for each change of read_value()."""
    start, samples = time.monotonic(), []
    while (elapsed_s := time.monotonic() - start) < duration_s:
        try:
            value = read_value()
            if not samples or samples[-1][1] != value:
                samples.append((round(elapsed_s, 3), value))
        except REQUEST_ERRORS:
            pass
        time.sleep(interval_s)
    return samples
