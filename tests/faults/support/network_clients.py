"""Clients for DNS and watches."""

import http.client
import json
import select
import socket
import struct
from collections.abc import Iterator
from typing import Any

from harness import API_PORT, DNS_PORT, Node


def encode_serial(serial: int) -> str:
    """Return a loopback address that identifies one row content in every interface, including DNS."""
    return f"127.{serial >> 16 & 255}.{serial >> 8 & 255}.{serial & 255}:8080"


def decode_serial(address: str) -> int:
    return int.from_bytes(socket.inet_aton(address.split(":")[0])[1:], "big")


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
