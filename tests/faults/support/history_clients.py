"""Clients for shared memory (libzroute), DNS and watches, shared by the history_* modules and the scripts."""

import ctypes
import http.client
import json
import select
import socket
import struct
from collections.abc import Iterator
from typing import Any

from harness import API_PORT, BIN_DIRECTORY, DNS_PORT, Node


class String(ctypes.Structure):
    _fields_ = [("data", ctypes.c_char_p), ("length", ctypes.c_size_t)]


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


class Instance(ctypes.Structure):
    _fields_ = [("route", Route), ("metadata", ctypes.c_void_p), ("metadata_count", ctypes.c_size_t)]


class InstanceList(ctypes.Structure):
    _fields_ = [("instances", ctypes.POINTER(Instance)), ("count", ctypes.c_size_t)]


def encode_serial(serial: int) -> str:
    """Return a loopback address that identifies one row content in every interface, including DNS."""
    return f"127.{serial >> 16 & 255}.{serial >> 8 & 255}.{serial & 255}:8080"


def decode_serial(address: str) -> int:
    return int.from_bytes(socket.inet_aton(address.split(":")[0])[1:], "big")


class TableReader:
    def __init__(self, node: Node) -> None:
        self.library = ctypes.CDLL(str(BIN_DIRECTORY / "libzroute_c.so"))
        self.library.zroute_lookup.argtypes = [
            ctypes.c_void_p,
            String,
            ctypes.c_void_p,
            ctypes.c_size_t,
            ctypes.c_void_p,
        ]
        self.table = ctypes.c_void_p()
        status = self.library.zroute_open(
            str(node.table_path).encode(), ctypes.byref(self.table), None, ctypes.c_size_t(0)
        )
        if status:
            raise OSError(f"zroute_open({node.table_path}) returned {status}")

    def close(self) -> None:
        self.library.zroute_close(self.table)

    def look_up_routes(self, app: str, limit: int = 4096) -> tuple[int, list[tuple[str, str, int, int]]]:
        """Return the zroute_status and each route's (node, id, version, serial)."""
        result = ctypes.POINTER(InstanceList)()
        status = self.library.zroute_lookup(
            self.table, String(app.encode(), len(app)), None, limit, ctypes.byref(result)
        )
        routes = []
        if result:
            for index in range(result.contents.count):
                route = result.contents.instances[index].route
                routes.append(
                    (
                        route.node.decode(),
                        route.id.decode(),
                        route.version,
                        int.from_bytes(bytes(route.address[5:8]), "big"),
                    )
                )
            self.library.zroute_free_list(result)
        return status, routes


def query_dns(node: Node, name: str, use_edns: bool = True) -> tuple[int, bool, list[int]]:
    """Return the response code, whether there is an extended error, and the serials of the A records."""
    question = (
        b"".join(bytes([len(label)]) + label.encode() for label in f"{name}.zroute.internal".split(".")) + b"\0\0\1\0\1"
    )
    request = (
        struct.pack(">6H", 1, 0, 1, 0, 0, use_edns)
        + question
        + (b"\0" + struct.pack(">HHIH", 41, 8192, 0, 0)) * use_edns
    )
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
        connection.settimeout(0.5)
        connection.connect((node.ip, DNS_PORT))
        connection.send(request)
        response = connection.recv(9000)
    _, flags, _, *record_counts = struct.unpack(">6H", response[:12])
    offset, serials, has_extended_error = 12 + len(question), [], False
    for _ in range(sum(record_counts)):
        while 0 < response[offset] < 192:
            offset += response[offset] + 1
        offset += 2 if response[offset] else 1
        record_type, _, _, length = struct.unpack(">HHIH", response[offset : offset + 10])
        data = response[offset + 10 : offset + 10 + length]
        offset += 10 + length
        if record_type == 1:
            serials.append(int.from_bytes(data[1:], "big"))
        has_extended_error |= record_type == 41 and data[:2] == b"\0\x0f"
    return flags & 15, has_extended_error, serials


def iterate_watch(
    node: Node, query: str = "", skipped_text: bytes = b"\0", timeout_s: float = 40
) -> Iterator[dict[str, Any]]:
    connection = http.client.HTTPConnection(node.ip, API_PORT, timeout=timeout_s)
    try:
        connection.request("GET", f"/v1/watch?{query}")
        response = connection.getresponse()
        remainder = b""
        while response.status == 200 and (chunk := response.read1(1 << 20)):
            *lines, remainder = (remainder + chunk).split(b"\n")
            has_backlog = bool(select.select([response.fp], [], [], 0)[0])
            yield from ({**json.loads(line), "has_backlog": has_backlog} for line in lines if skipped_text not in line)
    finally:
        connection.close()
