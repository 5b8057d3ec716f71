"""Additions to harness.py: restarts, disk loss, size-limited file systems and a libzroute client."""

import ctypes
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import BIN_DIRECTORY, REQUEST_ERRORS, Node, wait_until

IS_CONTROL = "--control" in sys.argv
STATUS_NAMES = {0: "OK", 1: "NO_ROUTE", 2: "STALE", 3: "STALE_NO_ROUTE"}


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


def restart_node(node: Node, timeout_s: float = 25) -> bool:
    """Kill the agent if it runs, start it, and return whether it accepts writes within timeout_s."""
    node.kill()
    node.start()
    return is_true_within(lambda: node.get_json("/v1/status")["ready"], timeout_s)


def back_up_disk(node: Node) -> None:
    shutil.copytree(node.data_directory, f"{node.data_directory}.backup")


def lose_disk_and_table(node: Node, restores_backup: bool = False) -> None:
    node.kill()
    node.table_path.unlink(missing_ok=True)
    shutil.rmtree(node.data_directory)
    if restores_backup:
        shutil.copytree(f"{node.data_directory}.backup", node.data_directory)


def get_states(node: Node, app: str) -> dict[str, str]:
    return {row["id"]: row["state"] for row in (node.get_rows(f"app={app}") or {}).values()}


def mount_tmpfs(path: Path, size: str) -> Path:
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
    return path


def fill_file_system(mount_point: Path) -> None:
    assert mount_point.is_mount(), f"{mount_point} is not a file system of this script"
    with open(mount_point / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(mount_point).free)


class CString(ctypes.Structure):
    _fields_ = [("data", ctypes.c_char_p), ("length", ctypes.c_size_t)]

    def __init__(self, text: str = "") -> None:
        super().__init__(text.encode(), len(text))


class CQuery(ctypes.Structure):
    _fields_ = [
        ("size", ctypes.c_size_t),
        ("region", CString),
        ("id", CString),
        ("key", CString),
        ("metadata", ctypes.POINTER(CString)),
        ("metadata_count", ctypes.c_size_t),
    ]


class TableReader:
    """Reads a route table through libzroute, as a proxy does."""

    def __init__(self, path: Path | str) -> None:
        self.library, self.handle = ctypes.CDLL(str(BIN_DIRECTORY / "libzroute_c.so")), ctypes.c_void_p()
        if status := self.library.zroute_open(os.fsencode(path), ctypes.byref(self.handle), None, ctypes.c_size_t(0)):
            raise OSError(f"zroute_open({path}) returned {status}")

    def count_routes(self, app: str) -> tuple[str, int]:
        """Return the status name and the number of routes."""
        result, route_count = ctypes.POINTER(ctypes.c_size_t)(), 0
        status = self.library.zroute_lookup(
            self.handle, CString(app), None, ctypes.c_size_t(1 << 20), ctypes.byref(result)
        )
        if result:
            route_count = result[1]
            self.library.zroute_free_list(result)
        return STATUS_NAMES.get(status, str(status)), route_count

    def pick_route(self, app: str, key: str = "", metadata_entry: tuple[str, ...] = ()) -> str:
        """Return the status name of one pick."""
        query = CQuery(
            ctypes.sizeof(CQuery),
            CString(),
            CString(),
            CString(key),
            (CString * 2)(*map(CString, metadata_entry)),
            len(metadata_entry) // 2,
        )
        status = self.library.zroute_pick_next(
            self.handle,
            CString(app),
            ctypes.byref(query),
            ctypes.c_uint64(0),
            None,
            ctypes.c_size_t(0),
            (ctypes.c_uint64 * 64)(),
        )
        return STATUS_NAMES.get(status, str(status))
