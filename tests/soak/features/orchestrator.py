"""One server's orchestrator: a single sequence of writes and reverts, and a client that waits for them."""

import contextlib
import http.client
import itertools
import json
import random
import time
from typing import Any

from encoding import decode_content, decode_optional_content, encode_row
from entries import ROW_IDS, Content, Record, Rows, Wait, Write
from harness import API_PORT, REQUEST_ERRORS
from hosts import Host

# The first rows change all the time, and the last ones rarely enough that a missed change stays visible.
ROW_WEIGHTS = [*(0.65**index for index in range(len(ROW_IDS) - 1)), 0.1]
STATE_WEIGHTS = {"running": 12, "stopped": 2, "draining": 1, "starting": 1, "suspended": 2}
serials = itertools.count(1 << 17)


class Orchestrator:
    """After a write with an unknown outcome, or an unexpected listing, it replaces all rows, as the runbook says."""

    def __init__(self, record: Record, host: Host, generator: random.Random) -> None:
        self.record, self.host, self.generator = record, host, generator
        self.writes = record.writes.setdefault(host.name, [])
        self.rows = {row_id: self.create_content(row_id, "running") for row_id in ROW_IDS}
        self.needs_replacement, self.history = True, host.history
        # The indexes of the writes whose rows a listing has confirmed.
        self.verified_indexes: list[int] = []

    def create_content(self, row_id: str, state: str | None = None) -> Content:
        app = f"{self.host.name}-nap" if row_id == "nap" else self.generator.choice(["shop", "shop", "blog"])
        weights = [1] * len(STATE_WEIGHTS) if row_id == "nap" else list(STATE_WEIGHTS.values())
        return Content(next(serials), app, state or self.generator.choices(list(STATE_WEIGHTS), weights)[0])

    def list_rows(self) -> tuple[Rows, bool] | None:
        """Return the server's own rows, and whether all running ones are routable."""
        status, body = self.host.node.send_request("GET", f"/v1/instances?node={self.host.name}", timeout_s=3)
        rows = list(map(json.loads, body.splitlines()))
        if status != 200 or not rows:
            return None
        are_routable = all(row["routable"] for row in rows if row["state"] == "running")
        return {row["id"]: decode_content(row) for row in rows}, are_routable

    def send_write(
        self, kind: str, rows: Rows, request: str, body: dict[str, Any], target_index: int | None = None
    ) -> None:
        actor, is_forced = f"write-{len(self.writes)}", kind == "replace" or self.generator.random() < 0.15
        method, path = request.split()
        with contextlib.closing(http.client.HTTPConnection(self.host.node.ip, API_PORT, timeout=3)) as connection:
            connection.connect()
            write = Write(self.host.name, actor, kind, self.rows, rows, is_forced, time.monotonic())
            write.target_index, write.is_by_actor = target_index, "before_actor" in body
            self.writes.append(write)
            self.needs_replacement = True
            try:
                connection.request(method, path + "?force=true" * is_forced, json.dumps(body), {"Zroute-Actor": actor})
                response = connection.getresponse()
                reply = json.loads(response.read())
                write.status = response.status
            finally:
                write.end = time.monotonic()
                if write.may_take_effect():
                    self.rows = rows
        write.version, write.error_code = reply.get("version", 0), reply.get("error", {}).get("code", "")
        write.reported_changes = {it["id"]: decode_optional_content(it["after"]) for it in reply.get("changes", [])}
        if write.status < 500 and (listing := self.list_rows()):
            write.listed_rows, are_routable = listing
            self.needs_replacement = write.listed_rows != self.rows or not are_routable
            if write.may_take_effect() and write.listed_rows == rows:
                self.verified_indexes.append(len(self.writes) - 1)

    def replace_rows(self) -> None:
        instances = [encode_row(self.host.name, row_id, content) for row_id, content in self.rows.items()]
        self.send_write("replace", self.rows, "PUT /v1/instances", {"instances": instances})

    def send_transaction(self) -> None:
        rows, changes = dict(self.rows), []
        for row_id in dict.fromkeys(self.generator.choices(ROW_IDS, ROW_WEIGHTS, k=self.generator.choice([1, 1, 4]))):
            if row_id in rows and row_id != ROW_IDS[-2] and self.generator.random() < 0.12:
                del rows[row_id]
                changes.append({"op": "delete", "id": row_id})
            else:
                rows[row_id] = self.create_content(row_id)
                changes.append({"op": "upsert", **encode_row(self.host.name, row_id, rows[row_id])})
        self.send_write("transaction", rows, "POST /v1/transactions", {"changes": changes})

    def stop_rows(self) -> None:
        row_ids = list(self.rows)[: self.generator.randint(1, 6)]
        rows = self.rows | {row_id: self.rows[row_id]._replace(state="stopped") for row_id in row_ids}
        self.send_write("stop", rows, "POST /v1/stop", {"ids": row_ids})

    def revert_rows(self) -> None:
        index = self.generator.choice(self.verified_indexes[-self.generator.choice([5, 30, 30, 200]) :])
        is_dry_run = self.generator.random() < 0.3
        body: dict[str, Any] = {"to_version": self.writes[index].version}
        successor = self.writes[index + 1] if index + 1 in self.verified_indexes else None
        if successor and successor.kind == "transaction" and self.generator.random() < 0.5:
            body = {"before_actor": successor.actor, "since_seconds": int(time.monotonic() - successor.start) + 5}
        kind = "dry_run" if is_dry_run else "revert"
        self.send_write(kind, self.writes[index].rows, "POST /v1/revert", {**body, "dry_run": is_dry_run}, index)

    def send_wait(self, index: int) -> Wait:
        path = f"/v1/propagation?version={self.writes[index].version}&timeout_seconds=1"
        status, body = self.host.node.send_request("GET", path, timeout_s=3)
        reply = json.loads(body)
        names = [name for kind in ("pending", "unreachable", "muted") for name in reply.get(kind, [])]
        return Wait(self.host.name, index, time.monotonic(), status, names)

    def wait_after_disk_loss(self) -> None:
        """Wait for the last transaction before the loss, which the server may no longer have."""
        index = next(index for index in reversed(self.verified_indexes) if self.writes[index].kind == "transaction")
        wait = self.send_wait(index)
        wait.listed_rows = (self.list_rows() or (None, False))[0]
        self.record.waits.append(wait)

    def run_writer(self) -> None:
        while True:
            time.sleep(0.1 * self.generator.random())
            with contextlib.suppress(*REQUEST_ERRORS):
                draw, history = self.generator.random(), self.host.history
                if self.needs_replacement or history != self.history:
                    if not self.host.accepts_writes():
                        continue
                    if history != self.history:
                        self.wait_after_disk_loss()
                    self.history = history
                    self.replace_rows()
                elif draw < 0.08 and self.verified_indexes:
                    self.revert_rows()
                elif draw < 0.12:
                    self.stop_rows()
                else:
                    self.send_transaction()

    def run_waiter(self) -> None:
        while True:
            time.sleep(0.1)
            with contextlib.suppress(*REQUEST_ERRORS):
                if self.verified_indexes:
                    self.record.waits.append(self.send_wait(self.verified_indexes[-1]))
