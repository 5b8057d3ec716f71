"""Clients of the route table: libzroute through ctypes, and builds of the C and Go programs."""

import ctypes
import os
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from harness import BIN_DIRECTORY, SOURCE_DIRECTORY

OK, NO_ROUTE, STALE, STALE_NO_ROUTE = range(4)
STATUS_NAMES = {OK: "OK", NO_ROUTE: "NO_ROUTE", STALE: "STALE", STALE_NO_ROUTE: "STALE_NO_ROUTE"}
LIBRARY_PATH = BIN_DIRECTORY / "libzroute_c.so"


class String(ctypes.Structure):
    _fields_ = [("data", ctypes.c_char_p), ("length", ctypes.c_size_t)]


class MetadataEntry(ctypes.Structure):
    _fields_ = [("key", String), ("value", String)]


class Query(ctypes.Structure):
    _fields_ = [
        ("size", ctypes.c_size_t),
        ("region", String),
        ("id", String),
        ("key", String),
        ("metadata", ctypes.POINTER(MetadataEntry)),
        ("metadata_count", ctypes.c_size_t),
    ]


class Route(ctypes.Structure):
    _fields_ = [
        ("address", ctypes.c_ubyte * 28),
        ("address_length", ctypes.c_uint32),
        ("version", ctypes.c_uint64),
        ("id", ctypes.c_char * 64),
        ("node", ctypes.c_char * 64),
        ("region", ctypes.c_char * 64),
        ("weight", ctypes.c_uint16),
        ("reserved", ctypes.c_uint16 * 11),
    ]

    def get_name(self) -> str:
        return f"{self.node.decode()}/{self.id.decode()}"


class Instance(ctypes.Structure):
    _fields_ = [("route", Route), ("metadata", ctypes.c_void_p), ("metadata_count", ctypes.c_size_t)]


class InstanceList(ctypes.Structure):
    _fields_ = [("instances", ctypes.POINTER(Instance)), ("count", ctypes.c_size_t)]


def wrap_string(text: str) -> String:
    return String(text.encode(), len(text.encode()))


def create_query(
    region: str = "", instance_id: str = "", key: str = "", metadata: Mapping[str, str] | None = None
) -> Query:
    entries = [MetadataEntry(wrap_string(name), wrap_string(value)) for name, value in (metadata or {}).items()]
    return Query(
        ctypes.sizeof(Query),
        wrap_string(region),
        wrap_string(instance_id),
        wrap_string(key),
        (MetadataEntry * len(entries))(*entries),
        len(entries),
    )


class Table:
    """One zroute_open of the table at path."""

    def __init__(self, path: Path | str) -> None:
        self.library, self.handle = ctypes.CDLL(str(LIBRARY_PATH)), ctypes.c_void_p()
        message = ctypes.create_string_buffer(512)
        if self.library.zroute_open(os.fsencode(path), ctypes.byref(self.handle), message, ctypes.c_size_t(512)) != OK:
            raise OSError(message.value.decode())

    def pick_route(
        self, app: str, random: int = 0, excluded: Sequence[Route] = (), **filters
    ) -> tuple[int, Route | None]:
        route = Route()
        status = self.library.zroute_pick_next(
            self.handle,
            wrap_string(app),
            ctypes.byref(create_query(**filters)),
            ctypes.c_uint64(random),
            (Route * len(excluded))(*excluded),
            ctypes.c_size_t(len(excluded)),
            ctypes.byref(route),
        )
        return status, route if status in (OK, STALE) else None

    def list_routes(self, app: str, limit: int = 1 << 30, **filters) -> tuple[int, list[Route]]:
        result = ctypes.POINTER(InstanceList)()
        status = self.library.zroute_lookup(
            self.handle,
            wrap_string(app),
            ctypes.byref(create_query(**filters)),
            ctypes.c_size_t(limit),
            ctypes.byref(result),
        )
        if not result:
            return status, []
        routes = [
            Route.from_buffer_copy(result.contents.instances[index].route) for index in range(result.contents.count)
        ]
        self.library.zroute_free_list(result)
        return status, routes

    def look_up_routes(self, app: str, limit: int = 64) -> tuple[int, dict[tuple[str, str], int]]:
        """Return the status, and the version of each route by (node, id)."""
        status, routes = self.list_routes(app, limit)
        return status, {(route.node.decode(), route.id.decode()): route.version for route in routes}

    def count_routes(self, app: str) -> tuple[str, int]:
        """Return the status name and the number of routes. It copies no route, so it suits tight loops."""
        result, route_count = ctypes.POINTER(InstanceList)(), 0
        status = self.library.zroute_lookup(
            self.handle, wrap_string(app), None, ctypes.c_size_t(1 << 20), ctypes.byref(result)
        )
        if result:
            route_count = result.contents.count
            self.library.zroute_free_list(result)
        return STATUS_NAMES.get(status, str(status)), route_count

    def get_pick_status(self, app: str, key: str = "", metadata_entry: tuple[str, ...] = ()) -> str:
        """Return the status name of one pick. metadata_entry is empty, or a key and its value."""
        status, _ = self.pick_route(app, key=key, metadata=dict([metadata_entry] if metadata_entry else []))
        return STATUS_NAMES.get(status, str(status))

    def close(self) -> None:
        self.library.zroute_close(self.handle)

    def count_fresh_routes(self, app: str) -> int | None:
        status, routes = self.list_routes(app)
        return len(routes) if status in (OK, NO_ROUTE) else None


def install_library(output_directory: Path) -> tuple[list[str], list[str]]:
    """Link libzroute into output_directory under its installed names. Return the compiler and the linker flags."""
    for name in ("libzroute.so", "libzroute.so.1"):
        (output_directory / name).symlink_to(LIBRARY_PATH)
    return (
        [f"-I{SOURCE_DIRECTORY}/crates/zroute-c/include"],
        [f"-L{output_directory}", "-lzroute", f"-Wl,-rpath,{output_directory}"],
    )


def build_c_program(source_path: Path, output_directory: Path) -> Path:
    compiler_flags, linker_flags = install_library(output_directory)
    program = output_directory / source_path.stem
    subprocess.run(["cc", "-O2", source_path, *compiler_flags, *linker_flags, "-lm", "-o", program], check=True)
    return program


def build_go_program(source_directory: Path, output_directory: Path) -> Path:
    """Needs Go 1.24 or later in PATH."""
    compiler_flags, linker_flags = install_library(output_directory)
    environment = {
        **os.environ,
        "PKG_CONFIG": "true",
        "CGO_ENABLED": "1",
        "CC": "cc",
        "GOTOOLCHAIN": "local",
        "CGO_CFLAGS": " ".join(["-O2", *compiler_flags]),
        "CGO_LDFLAGS": " ".join(linker_flags),
    }
    program = output_directory / "go-program"
    subprocess.run(
        ["go", "build", "-buildvcs=false", "-o", program, "."], cwd=source_directory, env=environment, check=True
    )
    return program
