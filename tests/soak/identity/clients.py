"""The clients of one host: an orchestrator, a waiter, a watcher and a reader. Each records what it sends and gets."""

import itertools
import json
import random
import socket
import threading
import time
from contextlib import suppress

from hosts import get_time

from harness import REQUEST_ERRORS
from library_client import NO_ROUTE, OK, STALE, STALE_NO_ROUTE, Table
from network_clients import decode_serial, encode_serial, iterate_watch, query_dns
from workloads import start_thread

APP_SUFFIXES = ("a", "b", "swap", "canary", "health")
PLAIN_IDS = [f"row-{index}" for index in range(12)]
# A few rows change all the time, and the last ones about once in several episodes.
PLAIN_WEIGHTS = [0.5**index for index in range(12)]
SWAP_IDS = ["swap-0", "swap-1"]
# These keep their app and address for long enough that their changes travel as deltas.
DELTA_IDS = [f"delta-{index}" for index in range(6)]
ROW_IDS = [*PLAIN_IDS, *DELTA_IDS, *SWAP_IDS, "canary", "lease", "check-stable", "check-toggled"]
LEASE_TTL_S = 4
CHECK_PORTS = {"check-stable": 9000, "check-toggled": 9001}
serials = itertools.count(1 << 17)
# The contents that have hosts and named ports. 0.3.0 refuses those.
extended_serials = set()


class Backend:
    """Accepts connections on one port of every loopback address, while it is up."""

    def __init__(self, port):
        self.port, self.is_up = port, True
        start_thread(self.serve_connections)

    def serve_connections(self):
        while True:
            with socket.create_server(("0.0.0.0", self.port), backlog=1024) as listener:
                listener.settimeout(0.1)
                while self.is_up:
                    try:
                        listener.accept()[0].close()
                    except TimeoutError:
                        pass
            while not self.is_up:
                time.sleep(0.1)


def create_content(name, row_id, state="running", suffix="a"):
    """Return a row's content, whose serial is unique in the run and is encoded in its address."""
    if row_id not in PLAIN_IDS + DELTA_IDS:
        suffix = "swap" if row_id in SWAP_IDS else "canary" if row_id == "canary" else "health"
    return {"serial": next(serials), "state": state, "app": f"{name}-{suffix}"}


def get_extended_fields(serial):
    is_extended = serial in extended_serials
    return {"hosts": [f"s{serial}.example.com"], "ports": {"grpc": 1024 + serial % 60000}} if is_extended else {}


def encode_row(row_id, content):
    row = {"id": row_id, "app": content["app"], "state": content["state"], "address": encode_serial(content["serial"])}
    row.update(get_extended_fields(content["serial"]))
    if "weight" in content:
        row["weight"] = content["weight"]
    if row_id == "lease":
        row["ttl_seconds"] = LEASE_TTL_S
    if row_id in CHECK_PORTS:
        row.update(check={"type": "tcp"}, address=row["address"].replace(":8080", f":{CHECK_PORTS[row_id]}"))
    return row


def decode_row(row):
    """Return a listed row. If its hosts or ports are not those of its address, its serial is one that nobody wrote."""
    serial = decode_serial(row["address"])
    if {field: row[field] for field in ("hosts", "ports") if row.get(field)} != get_extended_fields(serial):
        serial = -serial
    return [row["node"], row["id"], serial, row["version"], row["state"], row["routable"]]


def send_write(host, kind, changes, method, path, body=None):
    """Record a request with its effect `changes`: content or None by row id, and a boolean for a drain or mute."""
    with host.write_lock:
        start = get_time()
        try:
            status, _ = host.node.send_request(method, path, body, timeout_s=3)
        except ConnectionRefusedError:
            return False
        except REQUEST_ERRORS:
            status = 0
        context = {"name": host.name, "host": host.label, "history": host.history, "boot": host.boot}
        host.cluster.add_entry(
            "writes", **context, kind=kind, changes=changes, status=status, start=start, end=get_time()
        )
    host.expected_rows.update({key: content for key, content in changes.items() if key in ROW_IDS})
    return status in (200, 204)


def write_rows(host, changes):
    body = [
        {"op": "upsert", **encode_row(row_id, content)} if content else {"op": "delete", "id": row_id}
        for row_id, content in changes.items()
    ]
    return send_write(host, "transaction", changes, "POST", "/v1/transactions", {"changes": body})


def replace_rows(host):
    changes = {row_id: host.expected_rows.get(row_id) for row_id in ROW_IDS}
    rows = [encode_row(row_id, content) for row_id, content in changes.items() if content]
    return send_write(host, "replace", changes, "PUT", "/v1/instances", {"instances": rows})


def leave_fleet(host):
    return send_write(host, "replace", dict.fromkeys(ROW_IDS), "POST", "/v1/leave")


def write_and_delete_rows(host, row_count):
    row = {"op": "upsert", "app": "bulk", "address": "127.0.0.2:8080", "state": "running"}
    for kind, change in (("bulk", row), ("bulk_delete", {"op": "delete"})):
        changes = [{**change, "id": f"bulk-{index}"} for index in range(row_count)]
        send_write(host, kind, {}, "POST", "/v1/transactions", {"changes": changes})


def set_drain(host, is_enabled):
    return send_write(host, "setting", {"drain": is_enabled}, "PUT" if is_enabled else "DELETE", "/v1/drain")


def set_mute(host, name, is_enabled):
    method = "PUT" if is_enabled else "DELETE"
    return send_write(host, "setting", {f"mute:{name}": is_enabled}, method, f"/v1/members/{name}/mute")


def create_swap(name, running_id):
    return {key: create_content(name, key, "running" if key == running_id else "stopped") for key in SWAP_IDS}


def write_random_change(host, generator, mode):
    """`mode` is "plain", or names the rare operation that this call may also choose."""
    name, draw = host.name, generator.random()
    if draw < 0.03 and mode == "replace":
        replace_rows(host)
    elif draw < 0.03 and mode == "bulk":
        write_and_delete_rows(host, generator.choice([70, 3000]))
    elif draw < 0.03 and mode == "drain":
        set_drain(host, generator.random() < 0.5)
    elif draw < 0.03 and mode == "mute":
        set_mute(host, generator.choice([n for n in host.cluster.names[:3] if n != name]), generator.random() < 0.5)
    elif draw < 0.2:
        write_rows(host, create_swap(name, generator.choice(SWAP_IDS)))
    elif draw < 0.35:
        write_rows(host, {"lease": host.expected_rows["lease"]})
    elif draw < 0.39:
        row_id = generator.choice([key for key in ROW_IDS if key not in SWAP_IDS])
        write_rows(host, {row_id: host.expected_rows.get(row_id)})
    elif draw < 0.40:
        row_id = generator.choice([*CHECK_PORTS, "lease"])
        write_rows(host, {row_id: create_content(name, row_id, generator.choice(["running", "running", "stopped"]))})
    else:
        row_id = generator.choices(PLAIN_IDS, PLAIN_WEIGHTS)[0]
        state = generator.choices(["running", "stopped", "draining", "suspended", None], [10, 4, 1, 2, 2])[0]
        content = state and create_content(name, row_id, state, generator.choice("aaab"))
        if content and generator.random() < 0.5:
            extended_serials.add(content["serial"])
        write_rows(host, {row_id: content})


def write_delta(host, generator):
    """Change only the weight or the state of a row. A stopped serial never runs again, so that P6 stays decidable."""
    row_id = generator.choice(DELTA_IDS)
    content = host.expected_rows.get(row_id)
    if not content or (content["state"] != "running" and generator.random() < 0.3):
        content = create_content(host.name, row_id)
    elif generator.random() < 0.06:
        content = {**content, "state": "stopped"}
    else:
        content = {**content, "weight": generator.randint(1, 100)}
    write_rows(host, {row_id: content})


def look_up_routes(host, interface, app, table):
    """Return whether the answer is fresh, and each route's [serial, version or None]; or None without an answer."""
    if interface == "http":
        status, body = host.node.send_request("GET", f"/v1/routes/{app}?limit=64&stale=true", timeout_s=2)
        if status != 200:
            return None
        answer = json.loads(body)
        return not answer.get("stale"), [[decode_serial(row["address"]), row["version"]] for row in answer["routes"]]
    if interface == "dns":
        code, is_stale, found_serials = query_dns(host.node, f"all.{app}")
        return (not is_stale, [[serial, None] for serial in found_serials]) if code in (0, 3) else None
    status, routes = table.list_routes(app)
    if status not in (OK, NO_ROUTE, STALE, STALE_NO_ROUTE):
        return None
    # Bytes 4 to 7 of a sockaddr_in are the address.
    return status in (OK, NO_ROUTE), [[int.from_bytes(bytes(route.address[5:8])), route.version] for route in routes]


class Clients:
    """Runs the clients of each added host until it is retired."""

    def __init__(self, cluster, seed):
        self.cluster, self.seed = cluster, seed
        self.modes, self.may_write = {}, threading.Event()
        self.interfaces = ["http", "dns"]

    def add_host(self, host):
        for client in (self.run_writer, self.run_waiter, self.run_watcher, self.run_reader):
            start_thread(self.repeat_client, client, host, random.Random(f"{self.seed}{host.label}{client.__name__}"))

    def repeat_client(self, client, host, generator):
        while not host.is_retired:
            try:
                client(host, generator)
            except REQUEST_ERRORS:
                pass
            time.sleep(0.05)

    def run_writer(self, host, generator):
        time.sleep(generator.random() * 0.05)
        if self.may_write.is_set() and self.modes[host.name] != "idle":
            write_random_change(host, generator, self.modes[host.name])
            if generator.random() < 0.5:
                write_delta(host, generator)

    def run_waiter(self, host, _):
        time.sleep(0.3)
        start, history = get_time(), host.history
        status, body = host.node.send_request("GET", "/v1/propagation?timeout_seconds=1", timeout_s=3)
        if status == 200:
            self.cluster.add_entry("waits", history=history, start=start, end=get_time(), **json.loads(body))

    def run_watcher(self, host, _):
        host.watched_rows, rows = None, {}
        for line in iterate_watch(host.node, "snapshot=true", skipped_text=b'"bulk-', timeout_s=6):
            if line["type"] == "upsert":
                rows[line["node"], line["id"]] = decode_row(line)
                self.cluster.add_entry("watch_rows", host=host.label, time=get_time(), row=decode_row(line))
            elif line["type"] == "delete":
                rows.pop((line["node"], line["id"]), None)
            elif line["type"] == "member" and not line["routable"]:
                rows.update({key: [*row[:5], False] for key, row in rows.items() if key[0] == line["node"]})
            elif line["type"] == "reset":
                rows.clear()
            elif line["type"] in ("commit", "synced"):
                host.watched_rows = list(rows.values())

    def run_reader(self, host, generator):
        table = Table(host.node.table_path) if "library" in self.interfaces else None
        interfaces = [interface for interface in self.interfaces if table or interface != "library"]
        for _ in range(100):
            time.sleep(0.01)
            name = generator.choice(self.cluster.names)
            interface = "listing" if generator.random() < 0.03 else generator.choice(interfaces)
            # The library still answers while the agent is down.
            with suppress(*REQUEST_ERRORS):
                self.record_read(host, interface, name, f"{name}-{generator.choice(APP_SUFFIXES)}", table)
        if table:
            table.close()

    def record_read(self, host, interface, name, app, table):
        start = get_time()
        if interface == "listing":
            rows = list(map(decode_row, (host.node.get_rows(f"app={app}") or {}).values()))
            self.cluster.add_entry("listings", host=host.label, start=start, end=get_time(), rows=rows)
        elif answer := look_up_routes(host, interface, app, table):
            fields = {"host": host.label, "interface": interface, "name": name, "app": app, "start": start}
            self.cluster.add_entry("reads", **fields, end=get_time(), is_fresh=answer[0], routes=answer[1])
