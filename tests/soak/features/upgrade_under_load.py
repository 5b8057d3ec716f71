"""Upgrades 7 loaded servers from 0.3.0 by a procedure of docs/runbook.md, and reports what their proxies saw.

Usage: upgrade_under_load.py restart|second-fleet
It needs haproxy, jq and ZROUTE_0_3_0_BIN_DIR. Three servers run the HAProxy configuration and the example proxy of 0.3.0.
SIGTERM and a new start stand for the package's restart, so no socket stays open. It exits with 1 after a failed step,
a lost or changed row, a failed request, or a request that reaches an instance 10 s after its stop (P3).
"""

import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import harness
from connectors_support import APP, Response, get_address, send_request, start_backend
from harness import API_PORT, DNS_PORT, GOSSIP_PORT, Fleet, Node, report_result, wait_until
from workloads import start_thread

OLD_DIRECTORY = Path(os.environ["ZROUTE_0_3_0_BIN_DIR"])
NEW_PROGRAM = harness.ZROUTE
ROWS_PER_SERVER = 8000
RESTART_WINDOW_S = 2.5
STOP_BOUND_S = 10
instance_indexes = itertools.count()
stop_times: dict[str, float] = {}
failures: list[str] = []


def make_row(row_id: str, app: str, state: str = "running", address: str = "127.0.0.2:8080") -> dict[str, Any]:
    metadata = {"build": os.urandom(6).hex()}
    return {"id": row_id, "app": app, "state": state, "address": address, "weight": 100, "metadata": metadata}


class Orchestrator:
    """Sends each write to all `agents`, and repeats it until it is acknowledged. Each second it replaces an instance."""

    def __init__(self, node: Node, app: str) -> None:
        self.app = app
        self.agents, self.lock, self.change_count, self.longest_write_s = [node], threading.Lock(), 0, 0.0
        self.rows = {f"i{index}": make_row(f"i{index}", f"app-{index % 500}") for index in range(ROWS_PER_SERVER)}
        self.replace_rows(node)
        self.start_instance("permanent")

    def repeat_request(self, node: Node, method: str, path: str, body: object) -> None:
        duration_s = wait_until(lambda: node.send_request(method, path, body)[0] == 200, 60, f"a write on {node.name}")
        self.longest_write_s = max(self.longest_write_s, duration_s)

    def replace_rows(self, node: Node) -> None:
        self.repeat_request(node, "PUT", "/v1/instances", {"instances": list(self.rows.values())})

    def write_rows(self, rows: dict[str, dict[str, Any] | None]) -> None:
        changes = [{"op": "upsert", **row} if row else {"op": "delete", "id": key} for key, row in rows.items()]
        with self.lock:
            for node in self.agents:
                self.repeat_request(node, "POST", "/v1/transactions", {"changes": changes})
            for row_id, row in rows.items():
                self.rows.pop(row_id, None)
                self.rows.update({row_id: row} if row else {})
            self.change_count += len(changes)

    def start_instance(self, row_id: str) -> None:
        self.write_rows({row_id: make_row(row_id, self.app, address=get_address(next(instance_indexes)))})

    def run_writer(self) -> None:
        generator = random.Random(self.agents[0].name)
        for step in itertools.count():
            time.sleep(0.04)
            # The other half of the rows must keep its versions through the restart.
            row_ids = [f"i{index}" for index in generator.sample(range(ROWS_PER_SERVER // 2), 14)]
            states = generator.choices(["running", "stopped", ""], [6, 3, 1], k=len(row_ids))
            self.write_rows(
                {it: make_row(it, "busy", state) if state else None for it, state in zip(row_ids, states, strict=True)}
            )
            if step % 25 == 0:
                self.start_instance(f"rolling-{step}")
                if previous := self.rows.get(f"rolling-{step - 25}"):
                    self.write_rows({previous["id"]: {**previous, "state": "stopped"}})
                    stop_times[previous["address"]] = time.monotonic()


class Proxy:
    """A proxy of 0.3.0 on the server of `node`, and a client that sends it requests."""

    def __init__(self, kind: str, node: Node) -> None:
        self.kind, self.name, self.ip, self.port = kind, f"{kind} on {node.name}", node.ip, 0
        self.process: subprocess.Popen[bytes] | None = None
        self.responses: list[Response] = []
        self.switch_agent(node)
        start_thread(self.send_requests)

    def switch_agent(self, node: Node) -> None:
        """Start a process for `node` on another port, and move the client to it once it has routes."""
        port = self.port + 1 if self.port else {"haproxy": 8100, "example proxy": 8200}[self.kind]
        address = f"{self.ip}:{port}"
        command = [f"{OLD_DIRECTORY}/zroute-example-proxy", f"--table-path={node.table_path}", "--threads=2"]
        command.append(f"--listen-addr={address}")
        if self.kind == "haproxy":
            text = (OLD_DIRECTORY / "haproxy.cfg").read_text().replace("127.0.0.1:8080", address)
            config_path = node.fleet.directory / f"{address}.cfg"
            config_path.write_text(text.replace("127.0.0.1:8600", f"{node.ip}:{DNS_PORT}"))
            command = ["haproxy", "-f", str(config_path)]
        previous = self.process
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: send_request(HTTPConnection(self.ip, port, timeout=5)).status == 200, 30, self.name)
        self.port = port
        if previous:
            time.sleep(2)
            previous.kill()

    def send_requests(self) -> None:
        connection = HTTPConnection(self.ip, self.port, timeout=30)
        while True:
            time.sleep(0.01)
            if connection.port != self.port:
                connection = HTTPConnection(self.ip, self.port, timeout=30)
            self.responses.append(send_request(connection))

    def print_summary(self) -> None:
        responses = self.responses[:]
        errors = Counter((it.status, it.body[:60]) for it in responses if it.status != 200)
        stop_delay_s = max(it.start_time - stop_times.get(it.body, it.start_time) for it in responses)
        longest_s = max(it.end_time - it.start_time for it in responses)
        print(
            f"{self.name}: {errors.total()} of {len(responses)} requests failed, the slowest took {longest_s:.2f} s, "
            f"and the last reached a stopped instance after {stop_delay_s:.2f} s"
        )
        if errors or stop_delay_s > STOP_BOUND_S:
            failures.append(f"{self.name} has failed {dict(errors)}, and followed a stop after {stop_delay_s:.2f} s")


def run_step(node: Node, *arguments: str) -> None:
    result = node.run_cli(*arguments)
    if result.returncode:
        failures.append(f"`zroute {' '.join(arguments)}` on {node.name}: {result.stdout}{result.stderr}")


def set_drain_and_mute(nodes: list[Node]) -> None:
    run_step(nodes[-1], "drain")
    run_step(nodes[-2], "mute", nodes[-3].name)


def restart_agent(node: Node, delay_s: float) -> None:
    time.sleep(delay_s)
    node.kill(signal.SIGTERM)
    node.start()
    run_step(node, "status", "--wait", "60")


def restart_fleet(fleet: Fleet) -> None:
    """Follow "Upgrade from 0.3.0 or earlier"."""
    for node in fleet.nodes:
        command = ["cp", "-a", str(node.data_directory), f"{node.data_directory}.backup"]
        wait_until(lambda command=command: subprocess.call(command) == 0, 10, "a backup")  # type: ignore[misc]
        settings = {"node": node.name, "region": node.region, "gossip-addr": f"{node.ip}:{GOSSIP_PORT}"}
        settings |= {"data-dir": str(node.data_directory), "key-file": str(node.key_file)}
        config_path = fleet.directory / f"{node.name}.toml"
        config_path.write_text("".join(f'{key} = "{value}"\n' for key, value in settings.items()))
        subprocess.run([NEW_PROGRAM, "config", "check", config_path], check=True, stdout=subprocess.DEVNULL)
    run_step(fleet.nodes[0], "verify", "--all")
    versions = list_idle_versions(fleet.nodes[0])
    harness.ZROUTE, start = NEW_PROGRAM, time.monotonic()
    delays_s = [RESTART_WINDOW_S * index / (len(fleet.nodes) - 1) for index in range(len(fleet.nodes))]
    with ThreadPoolExecutor(len(fleet.nodes)) as executor:
        list(executor.map(restart_agent, fleet.nodes, delays_s))
    print(f"All agents were ready {time.monotonic() - start:.1f} s after the first SIGTERM")
    run_step(fleet.nodes[0], "verify", "--all")
    if list_idle_versions(fleet.nodes[0]) != versions:
        failures.append("the restart has changed the versions of idle rows")


def list_idle_versions(node: Node) -> dict[tuple[str, str], int]:
    rows = node.get_rows() or {}
    return {key: row["version"] for key, row in rows.items() if key[1] in {f"i{ROWS_PER_SERVER - 1}", "permanent"}}


def move_to_second_fleet(fleet: Fleet, orchestrators: list[Orchestrator], proxies: list[Proxy]) -> None:
    """Follow "Upgrade with a second fleet"."""
    old_nodes, harness.ZROUTE = fleet.nodes[:], NEW_PROGRAM
    key_file = fleet.directory / "second.key"
    key_file.touch(mode=0o600)
    key_file.write_bytes(subprocess.check_output([NEW_PROGRAM, "keygen"]))
    new_nodes = [fleet.add_node(f"second-{node.name}", node.region) for node in old_nodes]
    for index, (old_node, node) in enumerate(zip(old_nodes, new_nodes, strict=True)):
        node.name, node.key_file = old_node.name, key_file
        node.start(new_nodes[: min(index, 3)], bootstrap=index == 0)
        run_step(node, "status", "--wait", "60")
    for orchestrator, node in zip(orchestrators, new_nodes, strict=True):
        with orchestrator.lock:
            orchestrator.agents.append(node)
            orchestrator.replace_rows(node)
    set_drain_and_mute(new_nodes)

    pause_writers(orchestrators)
    comparison = (
        f"list_rows() {{ {NEW_PROGRAM} instances --json --api-addr \"$1\" | jq -cS 'del(.version)' | sort; }}\n"
        f"diff <(list_rows {old_nodes[0].ip}:{API_PORT}) <(list_rows {new_nodes[0].ip}:{API_PORT})"
    )
    result = subprocess.run(["bash", "-c", comparison], capture_output=True, text=True)
    if result.returncode or result.stderr:
        failures.append(f"the comparison of step 3 prints {result.stdout[:600]}{result.stderr[:600]}")
    for orchestrator in orchestrators:
        orchestrator.lock.release()

    for proxy in proxies:
        proxy.switch_agent(next(new for old, new in zip(old_nodes, new_nodes, strict=True) if old.ip == proxy.ip))
    for orchestrator, node in zip(orchestrators, new_nodes, strict=True):
        with orchestrator.lock:
            orchestrator.agents = [node]
    for node in old_nodes:
        node.kill(signal.SIGTERM)
        subprocess.run(["rm", "-r", node.data_directory, node.table_path], check=True)


def pause_writers(orchestrators: list[Orchestrator]) -> None:
    """Take each orchestrator's lock, and wait for the 10 s of P3."""
    for orchestrator in orchestrators:
        orchestrator.lock.acquire()
    time.sleep(10)


def compare_rows(orchestrators: list[Orchestrator]) -> None:
    nodes = [orchestrator.agents[0] for orchestrator in orchestrators]
    for node in nodes:
        expected = {
            (owner.name, row_id): json.dumps([row, row["state"] == "running" and owner is not nodes[-1]])
            for owner, orchestrator in zip(nodes, orchestrators, strict=True)
            for row_id, row in orchestrator.rows.items()
            if (node, owner) != (nodes[-2], nodes[-3])
        }
        fields = make_row("", "")
        actual = {
            key: json.dumps([{name: row[name] for name in fields}, row["routable"]])
            for key, row in (node.get_rows() or {}).items()
        }
        if differences := actual.items() ^ expected.items():
            failures.append(f"{node.name} differs in {len(differences)} rows, such as {min(differences)}")


def main() -> None:
    procedure, harness.ZROUTE = sys.argv[1], OLD_DIRECTORY / "zroute"
    with Fleet(7) as fleet:
        start_backend()
        # No proxy has an instance of its app on its own server, so every request depends on the fleet.
        proxy_nodes = fleet.nodes[:6:2]
        orchestrators = [Orchestrator(node, "other" if node in proxy_nodes else APP) for node in fleet.nodes]
        set_drain_and_mute(fleet.nodes)
        proxies = [Proxy(kind, node) for node in proxy_nodes for kind in ("haproxy", "example proxy")]
        writers, start = [start_thread(orchestrator.run_writer) for orchestrator in orchestrators], time.monotonic()
        time.sleep(8)
        {
            "restart": lambda: restart_fleet(fleet),
            "second-fleet": lambda: move_to_second_fleet(fleet, orchestrators, proxies),
        }[procedure]()
        time.sleep(15)
        change_count = sum(orchestrator.change_count for orchestrator in orchestrators)
        print(f"{change_count} changes in {time.monotonic() - start:.0f} s")
        pause_writers(orchestrators)
        print(f"The slowest write took {max(it.longest_write_s for it in orchestrators):.2f} s with its repetitions")
        failures.extend("a writer has given up" for writer in writers if not writer.is_alive())
        compare_rows(orchestrators)
        for proxy in proxies:
            proxy.print_summary()
        row_count = sum(len(orchestrator.rows) for orchestrator in orchestrators)
        report_result(bool(failures), "; ".join(failures) or f"every server has all {row_count} rows")


if __name__ == "__main__":
    main()
