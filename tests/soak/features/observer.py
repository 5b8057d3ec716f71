"""The readers of one agent or follower: lookups with policies, hosts, the history, and a watch that resumes."""

import contextlib
import json
import random
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import urlencode

from encoding import decode_listed_row, decode_optional_content, decode_route
from entries import ROW_IDS, HistoryChange, HistoryRead, HostRead, PolicyRead, Read, Record, Resumption, ShownRow
from harness import REQUEST_ERRORS, Node
from network_clients import iterate_watch

FILTERS: list[dict[str, str]] = [
    {},
    {"port": "grpc"},
    {"metadata.release": "v2"},
    {"region": "syd"},
    {"id": "row-3"},
    {"split": "release:v2:50"},
    {"min_routes": "200"},
]


class Observer:
    def __init__(self, record: Record, node: Node, generator: random.Random) -> None:
        self.record, self.node, self.generator = record, node, generator

    def choose_owner(self) -> str:
        return self.generator.choice(list(self.record.writes))

    def fetch_routes(self, app: str, parameters: dict[str, str]) -> Read:
        start = time.monotonic()
        path = f"/v1/routes/{app}?" + urlencode({"limit": 256, "stale": "true", **parameters})
        status, body = self.node.send_request("GET", path, timeout_s=2)
        if status != 200:
            raise ConnectionError(f"{path} returned {status}")
        reply = json.loads(body)
        rows = [decode_route(row, parameters.get("port")) for row in reply["routes"]]
        kind = "startable" if "startable" in parameters else "routes"
        is_fresh, is_sleeping = not reply.get("stale"), reply.get("sleeping", False)
        return Read(self.node.name, kind, app, start, time.monotonic(), is_fresh, rows, is_sleeping)

    def read_with_policy(self) -> None:
        app = self.generator.choice(["shop", "blog"])
        parameters = {**self.generator.choice(FILTERS), "key": f"user-{self.generator.randrange(4)}"}
        before, selected, after = (self.fetch_routes(app, it) for it in ({}, parameters, {}))
        self.record.reads.append(after)
        if all(read.is_fresh for read in (before, selected, after)) and set(before.rows) == set(after.rows):
            self.record.policy_reads.append(
                PolicyRead(self.node.name, app, parameters, after.end, before.rows, selected.rows)
            )

    def read_sleeping_app(self) -> None:
        self.record.reads.append(self.fetch_routes(f"{self.choose_owner()}-nap", {}))
        self.record.reads.append(self.fetch_routes("shop", {"startable": "true"}))

    def read_host(self) -> None:
        owner, start = self.choose_owner(), time.monotonic()
        host = f"{self.generator.choice([*ROW_IDS[:6], 'shared', 'shared', 'a.b'])}.{owner}.example.com"
        status, body = self.node.send_request("GET", f"/v1/hosts/{host}", timeout_s=2)
        if result := {200: json.loads(body).get("app"), 404: "unknown", 409: "ambiguous"}.get(status):
            self.record.host_reads.append(HostRead(self.node.name, owner, host, start, time.monotonic(), result))

    def read_history(self) -> None:
        def decode_line(line: dict[str, Any]) -> HistoryChange | None:
            if line.get("gap"):
                return None
            before, after = map(decode_optional_content, (line["before"], line["after"]))
            return HistoryChange(line["id"], line["actor"], line["version"], before, after)

        owner, start = self.generator.choice([self.node.name, self.choose_owner()]), time.monotonic()
        status, body = self.node.send_request("GET", f"/v1/history?node={owner}&limit=60", timeout_s=2)
        if status == 200:
            lines = [decode_line(json.loads(line)) for line in body.splitlines()]
            self.record.history_reads.append(HistoryRead(self.node.name, owner, start, time.monotonic(), lines))

    def repeat_reads(self, readers: list[Callable[[], None]], weights: list[int]) -> None:
        while True:
            time.sleep(0.04)
            with contextlib.suppress(*REQUEST_ERRORS):
                self.generator.choices(readers, weights)[0]()

    def run_reader(self, is_follower: bool) -> None:
        readers = [self.read_with_policy, self.read_sleeping_app, self.read_host, self.read_history]
        self.repeat_reads(readers, [3, 3, 8, 0 if is_follower else 1])


class Watcher:
    """Disconnects at a random line, drops the lines since the last cursor, and resumes from it."""

    def __init__(self, record: Record, node: Node, app: str | None, generator: random.Random) -> None:
        self.record, self.node, self.app, self.generator = record, node, app, generator
        self.rows: dict[tuple[str, str], ShownRow] = {}
        self.cursor, self.cursor_time, self.is_stale = "", 0.0, False

    def apply_line(self, line: dict[str, Any]) -> None:
        if line["type"] == "upsert":
            self.rows[line["node"], line["id"]] = decode_listed_row(line)
        elif line["type"] == "delete":
            self.rows.pop((line["node"], line["id"]), None)
        elif line["type"] == "member" and not line["routable"]:
            owned = {key: row for key, row in self.rows.items() if row.owner == line["node"]}
            self.rows |= {key: row._replace(is_routed=False) for key, row in owned.items()}
        elif line["type"] == "reset":
            self.rows.clear()
        elif line["type"] in ("synced", "freshness"):
            self.is_stale = line["stale"]

    def follow_stream(self, duration_s: float) -> None:
        query = urlencode({name: value for name, value in (("app", self.app), ("after", self.cursor)) if value})
        start, sample_time, commit_count = time.monotonic(), 0.0, 0
        pending_lines: list[dict[str, Any]] = []
        for line in iterate_watch(self.node, f"snapshot=true&{query}", skipped_text=b'"load-', timeout_s=6):
            now = time.monotonic()
            if now > start + duration_s:
                return
            pending_lines.append(line)
            if line["type"] not in ("commit", "synced"):
                continue
            if self.cursor and not commit_count:
                was_reset = any(pending["type"] == "reset" for pending in pending_lines)
                self.record.resumptions.append(Resumption(self.node.name, self.cursor_time, now, was_reset))
            for pending in pending_lines:
                self.apply_line(pending)
            pending_lines, commit_count = [], commit_count + 1
            self.cursor, self.cursor_time = line["cursor"], now
            if line["type"] == "commit" and (commit_count < 4 or now > sample_time + 0.25):
                sample_time, rows = now, list(self.rows.values())
                commit_time = start + line["elapsed_ms"] / 1000
                self.record.reads.append(
                    Read(self.node.name, "watch", self.app, commit_time, now, not self.is_stale, rows)
                )

    def run_watcher(self) -> None:
        while True:
            with contextlib.suppress(*REQUEST_ERRORS):
                self.follow_stream(self.generator.choice([0.02, 0.3, 1, 4]))
            time.sleep(self.generator.choice([0.01, 0.3, 2]))
