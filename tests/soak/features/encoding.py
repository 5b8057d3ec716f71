"""Converts between contents and the rows of the HTTP API."""

from typing import Any

from entries import Content, ShownRow, get_ports, get_release, get_weight, list_hosts
from network_clients import decode_serial, encode_serial


def encode_row(owner: str, row_id: str, content: Content) -> dict[str, Any]:
    return {
        "id": row_id,
        "app": content.app,
        "state": content.state,
        "address": encode_serial(content.serial),
        "weight": get_weight(content.serial),
        "metadata": {"release": get_release(content.serial)},
        "ports": get_ports(content.serial),
        "hosts": list_hosts(owner, row_id, content.serial),
    }


def decode_content(row: dict[str, Any], has_hosts: bool = True, port_name: str | None = None) -> Content:
    """`port_name` is the named port that the lookup has selected."""
    content = Content(decode_serial(row["address"]), row["app"], row["state"])
    expected = encode_row(row["node"], row["id"], content)
    if port_name:
        expected["address"] = expected["address"].replace(":8080", f":{expected['ports'].get(port_name)}")
    is_intact = all(row.get(name, {}) == expected[name] for name in ("address", "weight", "metadata", "ports"))
    is_intact &= not has_hosts or sorted(row.get("hosts", [])) == sorted(expected["hosts"])
    return content if is_intact else content._replace(serial=-content.serial)


def decode_optional_content(row: dict[str, Any] | None) -> Content | None:
    return decode_content(row) if row else None


def decode_listed_row(row: dict[str, Any]) -> ShownRow:
    return ShownRow(row["node"], row["id"], decode_content(row), row["version"], row["region"], row["routable"])


def decode_route(row: dict[str, Any], port_name: str | None) -> ShownRow:
    content = decode_content(row, has_hosts=False, port_name=port_name)
    return ShownRow(row["node"], row["id"], content, row["version"], row["region"], True)
