"""Starts unchanged zroute agents as separate processes, for the fault scripts and the random loads.

Importing this module runs the script again in private network, mount and PID namespaces (as root). There it has only
a loopback device and its own /dev/shm, so it reaches no other host or fleet, and every process ends with it.
It needs util-linux, iproute2 and nftables. ZROUTE_BIN_DIR selects the programs; the default is target/release.

Exit status of a script: 0 if the promise held, 1 if the bug showed, 2 if the run says nothing (a failed setup).
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NoReturn

BIN_DIRECTORY = Path(os.environ.get("ZROUTE_BIN_DIR", "target/release")).resolve()
SOURCE_DIRECTORY = Path(os.environ.get("ZROUTE_SOURCE_DIR", ".")).resolve()
ZROUTE = BIN_DIRECTORY / "zroute"
API_PORT, GOSSIP_PORT, DNS_PORT, XDS_PORT = 7400, 7401, 7453, 7402
IS_CONTROL = "--control" in sys.argv
REQUEST_ERRORS = (OSError, http.client.HTTPException)


def enter_namespaces() -> None:
    if os.environ.get("ZROUTE_IN_NAMESPACE"):
        return
    os.environ.update(ZROUTE_IN_NAMESPACE="1", PYTHONDONTWRITEBYTECODE="1")
    setup = 'ip link set lo up mtu 1500 && mount -t tmpfs -o size=8g tmpfs /dev/shm || exit 2; "$@"; exit $?'
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            setup,
            "sh",
            sys.executable,
            "-u",
            *sys.argv,
        ],
    )


def exit_on_exception(*exception_info: Any) -> NoReturn:
    traceback.print_exception(*exception_info)
    sys.exit(2)


def report_result(has_bug: bool, message: str) -> NoReturn:
    print(("BUG: " if has_bug else "held: ") + message)
    sys.exit(int(has_bug))


def wait_until(predicate: Callable[[], Any], timeout_s: float, description: str = "condition") -> float:
    """Return the seconds until predicate() is true, or raise TimeoutError."""
    start = time.monotonic()
    while time.monotonic() - start < timeout_s:
        try:
            if predicate():
                return time.monotonic() - start
        except REQUEST_ERRORS:
            pass
        time.sleep(0.02)
    raise TimeoutError(f"{description}: not within {timeout_s} s")


def make_upsert(instance_id: str, app: str, state: str = "running", **fields: Any) -> dict[str, Any]:
    return {"op": "upsert", "id": instance_id, "app": app, "address": "127.0.0.2:8080", "state": state, **fields}


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Node:
    """One agent. All use the same ports, each on its own loopback address."""

    def __init__(self, fleet: "Fleet", name: str, region: str, ip: str) -> None:
        self.fleet, self.name, self.region, self.ip = fleet, name, region, ip
        self.data_directory = fleet.directory / name
        self.table_path = Path(f"/dev/shm/{fleet.directory.name}-{name}.table")
        self.log_path = fleet.directory / f"{name}.log"
        self.key_file = fleet.key_file
        self.extra_arguments = list(fleet.extra_arguments)
        self.command_prefix: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, seeds: Iterable["Node"] | None = None, bootstrap: bool = False) -> None:
        if seeds is None:
            seeds = [node for node in self.fleet.nodes if node is not self][:3]
        arguments = [
            *self.command_prefix,
            ZROUTE,
            "agent",
            "--node",
            self.name,
            "--region",
            self.region,
            "--data-dir",
            self.data_directory,
            "--key-file",
            self.key_file,
            "--table-path",
            self.table_path,
            "--gossip-addr",
            f"{self.ip}:{GOSSIP_PORT}",
            "--api-addr",
            f"{self.ip}:{API_PORT}",
            "--dns-addr",
            f"{self.ip}:{DNS_PORT}",
            "--xds-addr",
            f"{self.ip}:{XDS_PORT}",
            *(f"--join={seed.ip}:{GOSSIP_PORT}" for seed in seeds),
            *(["--bootstrap"] if bootstrap else []),
            *self.extra_arguments,
        ]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log)

    def kill(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def simulate_reboot(self) -> None:
        """Kill the agent, delete its table, and give its next start another kernel boot ID."""
        self.kill()
        self.table_path.unlink(missing_ok=True)
        boot_id_file = self.fleet.directory / f"{self.name}.boot_id"
        boot_id_file.write_text(Path("/proc/sys/kernel/random/uuid").read_text())
        self.command_prefix = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {boot_id_file} /proc/sys/kernel/random/boot_id && exec "$@"',
            "sh",
        ]

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def pause(self) -> None:
        assert self.process
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        assert self.process
        self.process.send_signal(signal.SIGCONT)

    def send_request(self, method: str, path: str, body: Any = None, timeout_s: float = 30) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.ip, API_PORT, timeout=timeout_s)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def get_json(self, path: str) -> Any:
        return json.loads(self.send_request("GET", path)[1])

    def commit_changes(self, changes: Sequence[dict[str, Any]]) -> int:
        status, body = self.send_request("POST", "/v1/transactions", {"changes": changes})
        if status != 200:
            raise RuntimeError(f"write on {self.name} returned {status}: {body[:200]!r}")
        return int(json.loads(body)["version"])

    def get_route_ids(self, app: str) -> list[str] | None:
        """Return the ids of a fresh answer, or None if the agent gives none."""
        status, body = self.send_request("GET", f"/v1/routes/{app}?limit=64")
        return [route["id"] for route in json.loads(body)["routes"]] if status == 200 else None

    def get_rows(self, query: str = "") -> dict[tuple[str, str], Any] | None:
        """Return the listing by (node, id), or None if the agent gives none."""
        status, body = self.send_request("GET", f"/v1/instances?{query}")
        return {(row["node"], row["id"]): row for row in map(json.loads, body.splitlines())} if status == 200 else None

    def is_ready(self) -> bool:
        return self.send_request("GET", "/v1/ready", timeout_s=2)[0] == 200

    def run_cli(self, *arguments: Any, **options: Any) -> "subprocess.CompletedProcess[str]":
        environment = {**os.environ, "ZROUTE_API_ADDR": f"{self.ip}:{API_PORT}"}
        return subprocess.run([ZROUTE, *arguments], env=environment, capture_output=True, text=True, **options)


class Fleet:
    """A context manager for node_count agents, dealt over the regions in turn. KEEP=1 keeps their files."""

    def __init__(
        self, node_count: int, regions: Sequence[str] = ("nrt", "syd", "iad"), extra_arguments: Sequence[str] = ()
    ) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="zroute-repro-"))
        self.key_file = self.directory / "cluster.key"
        self.key_file.touch(mode=0o600)
        self.key_file.write_bytes(subprocess.check_output([ZROUTE, "keygen"]))
        self.extra_arguments = extra_arguments
        self.nodes: list[Node] = []
        for index in range(node_count):
            self.add_node(f"n{index}", regions[index % len(regions)])
        self.heal_network()

    def add_node(self, name: str, region: str) -> Node:
        index = len(self.nodes)
        self.nodes.append(Node(self, name, region, f"127.1.{index // 250}.{index % 250 + 1}"))
        return self.nodes[-1]

    def __enter__(self) -> "Fleet":
        for index, node in enumerate(self.nodes):
            node.start(self.nodes[: min(index, 3)], bootstrap=index == 0)
        self.wait_for_all(
            lambda node: node.is_ready() and len(node.get_json("/v1/members")["members"]) == len(self.nodes),
            60,
            "the fleet forms",
        )
        return self

    def __exit__(self, *_: Any) -> None:
        for node in self.nodes:
            node.kill()
            node.table_path.unlink(missing_ok=True)
        if os.environ.get("KEEP"):
            print(f"kept {self.directory}", file=sys.stderr)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_running_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.process]

    def wait_for_all(self, predicate: Callable[[Node], Any], timeout_s: float, description: str = "condition") -> float:
        return wait_until(lambda: all(map(predicate, self.get_running_nodes())), timeout_s, description)

    def wait_for_equal_digests(self, timeout_s: float) -> float:
        return wait_until(
            lambda: len({node.get_json("/v1/status")["digest"] for node in self.get_running_nodes()}) == 1,
            timeout_s,
            "equal digests",
        )

    def drop_packets(self, sources: Iterable[Node], destinations: Iterable[Node], condition: str = "") -> None:
        """Drop gossip one way. condition is an nft match: "numgen random mod 100 < 20", "limit rate over 125 kbytes/second"."""
        source_ips, destination_ips = (", ".join(node.ip for node in nodes) for nodes in (sources, destinations))
        run_nft(
            f"add rule ip faults input ip saddr {{ {source_ips} }} ip daddr {{ {destination_ips} }} "
            f"udp dport {GOSSIP_PORT} {condition} drop"
        )

    def cut_network(self, side: Sequence[Node], other_side: Sequence[Node] | None = None) -> None:
        other_side = other_side or [node for node in self.nodes if node not in side]
        self.drop_packets(side, other_side)
        self.drop_packets(other_side, side)

    def heal_network(self) -> None:
        run_nft("table ip faults { chain input { type filter hook input priority 0; }; }\nflush table ip faults")


enter_namespaces()
sys.excepthook = exit_on_exception
