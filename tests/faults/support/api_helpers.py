"""A mirror that follows docs/api.md#watches, and small servers for health checks."""

import http.client
import json
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import API_PORT, REQUEST_ERRORS, Node


class Mirror:
    """Reads /v1/watch on a thread. on_event(mirror, event) runs under the lock after each line."""

    def __init__(
        self,
        node: Node,
        app: str | None = None,
        line_delay_s: float = 0,
        on_event: Callable[["Mirror", dict[str, Any]], None] | None = None,
        query: str = "",
    ) -> None:
        self.node, self.app, self.line_delay_s, self.on_event, self.query = node, app, line_delay_s, on_event, query
        self.lock = threading.RLock()
        self.rows: dict[tuple[str, str], dict[str, Any]] = {}
        self.highest_versions: dict[tuple[str, str], int] = {}
        self.regions: list[str] = []
        self.is_synced = self.is_stale = self.is_incomplete = self.has_ended = self.has_regular_end = False
        self.violations: list[str] = []
        self.reset_count = self.line_count = 0
        self.last_line_time = time.monotonic()
        self.connection = http.client.HTTPConnection(node.ip, API_PORT, timeout=120)
        threading.Thread(target=self.read_stream, daemon=True).start()

    def read_stream(self) -> None:
        try:
            self.connection.request("GET", f"/v1/watch?app={self.app or ''}{self.query}")
            response, remainder = self.connection.getresponse(), b""
            while response.status == 200 and (data := response.read1(65536)):
                *lines, remainder = (remainder + data).split(b"\n")
                for line in lines:
                    with self.lock:
                        self.apply_event(json.loads(line))
                    if self.line_delay_s:
                        time.sleep(self.line_delay_s)
            self.has_regular_end = response.status == 200
        except (*REQUEST_ERRORS, ValueError, AttributeError):
            pass
        self.has_ended = True

    def apply_event(self, event: dict[str, Any]) -> None:
        self.last_line_time, kind = time.monotonic(), event["type"]
        self.line_count += 1
        if kind == "upsert":
            key = (event["node"], event["id"])
            if event["version"] < self.highest_versions.get(key, 0):
                self.violations.append(f"{key}: version {event['version']} after {self.highest_versions[key]}")
            self.rows[key], self.highest_versions[key] = event, event["version"]
        elif kind == "delete":
            self.rows.pop((event["node"], event["id"]), None)
        elif kind == "member" and not event["routable"]:
            for (node, _), row in self.rows.items():
                if node == event["node"]:
                    row["routable"] = False
        elif kind in ("synced", "freshness"):
            self.is_stale, self.is_incomplete = event["stale"], event["incomplete"]
            if kind == "synced":
                self.is_synced, self.regions = True, event["regions"]
        elif kind == "regions":
            self.regions = event["order"]
        elif kind == "reset":
            self.rows, self.is_synced = {}, False
            self.reset_count += 1
        if self.on_event:
            self.on_event(self, event)

    def list_routes(self, app: str) -> list[dict[str, Any]]:
        with self.lock:
            return [dict(row) for row in self.rows.values() if row["app"] == app and row["routable"]]

    def close(self) -> None:
        try:
            self.connection.sock.shutdown(socket.SHUT_RDWR)
        except (OSError, AttributeError):
            pass


class Instance:
    """A server that answers each HTTP request with `response` after delay_s, and records the times of connections."""

    def __init__(self, ip: str, port: int) -> None:
        self.response, self.delay_s = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n", 0.0
        self.address = f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
        self.connection_times: list[float] = []
        self.listener = socket.create_server(
            (ip, port), family=socket.AF_INET6 if ":" in ip else socket.AF_INET, backlog=4096
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        try:
            while True:
                connection, _ = self.listener.accept()
                self.connection_times.append(time.monotonic())
                threading.Thread(
                    target=self.answer_request, args=(connection, self.response, self.delay_s), daemon=True
                ).start()
        except OSError:
            pass

    def answer_request(self, connection: socket.socket, response: bytes, delay_s: float) -> None:
        with connection:
            try:
                if connection.recv(4096):
                    time.sleep(delay_s)
                    connection.sendall(response)
            except OSError:
                pass

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


def get_verdict(node: Node, instance_id: str) -> str | None:
    instances = node.get_json(f"/v1/explain/{instance_id}").get("instances")
    return instances[0]["verdict"] if instances else None
