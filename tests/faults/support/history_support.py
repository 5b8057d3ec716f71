"""Small helpers for the scripts that show one defect each."""

import os
import subprocess
import sys
from typing import Any

from harness import Node, make_upsert, wait_until
from known_support import back_up_disk as back_up_disk
from known_support import is_true_within as is_true_within
from known_support import lose_disk_and_table as lose_disk_and_table
from known_support import sample_values as sample_values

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
