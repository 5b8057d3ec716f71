"""Runs each agent in a network namespace of its own, on one bridge inside the harness's private namespace.

The API is a Unix socket, so a script reaches it whatever happens to the host's addresses.
"""

import http.client
import json
import os
import socket
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from harness import GOSSIP_PORT, ZROUTE, Fleet, Node


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def format_address(ip: str, port: int = GOSSIP_PORT) -> str:
    return f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"


def replace_system_file(path: str, content: str) -> Path:
    """Bind-mount a file with content over path in the private mount namespace, and return that file."""
    source = Path("/run") / Path(path).name
    source.write_text(content)
    run_shell(f"mount --bind {source} {path}")
    return source


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, socket_path: Path, timeout_s: float) -> None:
        super().__init__("localhost", timeout=timeout_s)
        self.socket_path = socket_path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(str(self.socket_path))


class Host(Node):
    """An agent whose namespace has the device eth0, with the addresses ip and ipv6."""

    def __init__(self, fleet: Fleet, name: str, region: str, index: int) -> None:
        super().__init__(fleet, name, region, f"10.7.0.{index + 1}")
        self.ipv6 = f"fd00:7::{index + 1}"
        self.gossip_address = format_address(self.ip)
        self.advertise_address: str | None = None
        self.join_addresses: list[str] | None = None
        self.socket_path = fleet.directory / f"{name}.sock"
        run_shell(
            f"ip netns add {name} && ip link add v-{name} type veth peer name eth0 netns {name} && "
            f"ip link set v-{name} master br0 up"
        )
        self.run_in_namespace(
            f"ip link set lo up && ip link set eth0 up && ip address add {self.ip}/16 dev eth0 && "
            f"ip address add {self.ipv6}/64 dev eth0 nodad"
        )

    def run_in_namespace(self, command: str, standard_input: str | None = None) -> str:
        arguments = ["nsenter", f"--net=/run/netns/{self.name}", "sh", "-c", command]
        return subprocess.run(arguments, input=standard_input, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, seeds: Iterable["Host"] | None = None, bootstrap: bool = False) -> None:  # type: ignore[override]
        if seeds is None:
            seeds = [node for node in self.fleet.nodes if node is not self][:3]
        join_addresses = self.join_addresses
        if join_addresses is None:
            join_addresses = [seed.advertise_address or seed.gossip_address for seed in seeds]
        arguments = [
            "nsenter",
            f"--net=/run/netns/{self.name}",
            *self.command_prefix,
            ZROUTE,
            "agent",
            f"--node={self.name}",
            f"--region={self.region}",
            f"--data-dir={self.data_directory}",
            f"--key-file={self.key_file}",
            f"--table-path={self.table_path}",
            f"--gossip-addr={self.gossip_address}",
            f"--api-addr=unix:{self.socket_path}",
            *([f"--advertise-addr={self.advertise_address}"] if self.advertise_address else []),
            *(f"--join={address}" for address in join_addresses),
            *(["--bootstrap"] if bootstrap else []),
            *self.extra_arguments,
        ]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log)

    def send_request(self, method: str, path: str, body: Any = None, timeout_s: float = 30) -> tuple[int, bytes]:
        connection = UnixConnection(self.socket_path, timeout_s)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def run_cli(self, *arguments: Any, **options: Any) -> "subprocess.CompletedProcess[str]":
        environment = {**os.environ, "ZROUTE_API_ADDR": f"unix:{self.socket_path}"}
        return subprocess.run([ZROUTE, *arguments], env=environment, capture_output=True, text=True, **options)

    def get_warnings(self) -> list[str]:
        return self.get_json("/v1/status")["warnings"]


class BridgedFleet(Fleet):
    """A Fleet of Hosts. The bridge has the addresses 10.7.255.254 and fd00:7::ffff."""

    nodes: list[Host]  # type: ignore[assignment]

    def __init__(
        self, node_count: int, regions: Sequence[str] = ("nrt", "syd", "iad"), extra_arguments: Sequence[str] = ()
    ) -> None:
        run_shell(
            "mount -t tmpfs tmpfs /run && ip link add br0 type bridge mcast_snooping 0 && ip link set br0 up && "
            "ip address add 10.7.255.254/16 dev br0 && ip address add fd00:7::ffff/64 dev br0 nodad"
        )
        replace_system_file("/etc/resolv.conf", "nameserver 127.0.0.1\n")
        super().__init__(node_count, regions, extra_arguments)

    def add_node(self, name: str, region: str) -> Host:
        self.nodes.append(Host(self, name, region, len(self.nodes)))
        return self.nodes[-1]
