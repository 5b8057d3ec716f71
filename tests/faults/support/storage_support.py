"""Additions to harness.py for storage faults: size-limited file systems, clock offsets and a shared-memory reader."""

import contextlib
import ctypes
import glob
import os
import shutil
from pathlib import Path

from harness import BIN_DIRECTORY, Node, wait_until
from known_support import mount_tmpfs as mount_tmpfs

STATUS_NAMES = {0: "OK", 1: "NO_ROUTE", 2: "STALE", 3: "STALE_NO_ROUTE"}
OK, NO_ROUTE, STALE, STALE_NO_ROUTE = range(4)


class CString(ctypes.Structure):
    _fields_ = [("data", ctypes.c_char_p), ("length", ctypes.c_size_t)]


class CRoute(ctypes.Structure):
    _fields_ = [
        ("address", ctypes.c_uint32 * 7),
        ("address_length", ctypes.c_uint32),
        ("version", ctypes.c_uint64),
        ("id", ctypes.c_char * 64),
        ("node", ctypes.c_char * 64),
        ("region", ctypes.c_char * 64),
        ("weight", ctypes.c_uint16),
        ("reserved", ctypes.c_uint16 * 11),
    ]


class CInstance(ctypes.Structure):
    _fields_ = [("route", CRoute), ("metadata", ctypes.c_void_p), ("metadata_count", ctypes.c_size_t)]


class CInstanceList(ctypes.Structure):
    _fields_ = [("instances", ctypes.POINTER(CInstance)), ("count", ctypes.c_size_t)]


class TableReader:
    """Reads a route table through libzroute, as a proxy does."""

    def __init__(self, path: Path) -> None:
        self.library = ctypes.CDLL(str(BIN_DIRECTORY / "libzroute_c.so"))
        self.handle = ctypes.c_void_p()
        message = ctypes.create_string_buffer(256)
        if self.library.zroute_open(os.fsencode(path), ctypes.byref(self.handle), message, ctypes.c_size_t(256)) != 0:
            raise OSError(f"zroute_open({path}): {message.value.decode()}")

    def look_up_routes(self, app: str, limit: int = 64) -> tuple[int, dict[tuple[str, str], int]]:
        """Return the status, and the version of each route by (node, id)."""
        result = ctypes.POINTER(CInstanceList)()
        status = self.library.zroute_lookup(
            self.handle, CString(app.encode(), len(app)), None, ctypes.c_size_t(limit), ctypes.byref(result)
        )
        if status < 0:
            return status, {}
        routes = (result.contents.instances[index].route for index in range(result.contents.count))
        versions = {(route.node.decode(), route.id.decode()): route.version for route in routes}
        self.library.zroute_free_list(result)
        return status, versions

    def close(self) -> None:
        self.library.zroute_close(self.handle)


def fill_file_system(directory: Path, free_bytes: int = 0) -> None:
    """Allocate a file that leaves free_bytes in the file system of directory."""
    release_file_system(directory)
    with open(directory / "filler", "wb") as file:
        for _ in range(20):
            size = shutil.disk_usage(directory).free - free_bytes
            if size <= 0:
                return
            # ext4 keeps the blocks of a failed allocation, so each attempt continues at the end of the file.
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def release_file_system(directory: Path) -> None:
    (directory / "filler").unlink(missing_ok=True)


def make_clock_prefix(offset_s: int) -> list[str]:
    """Return a command prefix that shifts only the wall clock of the process."""
    library = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") or glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
    return (
        [
            "env",
            f"LD_PRELOAD={library[0]}",
            f"FAKETIME={offset_s:+d}",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_DISABLE_SHM=1",
            "NO_FAKE_STAT=1",
        ]
        if offset_s
        else []
    )


def wait_for_writes(node: Node, timeout_s: float = 40) -> float:
    """Wait until the agent accepts writes, whether or not its table is fresh."""
    return wait_until(lambda: node.get_json("/v1/status")["ready"], timeout_s, f"{node.name} accepts writes")


def replace_directory(destination: Path, source: Path | None) -> None:
    shutil.rmtree(destination)
    if source:
        shutil.copytree(source, destination)


def read_log_tail(node: Node, line_count: int = 3) -> str:
    return "\n".join(node.log_path.read_text(errors="replace").splitlines()[-line_count:])
