"""Runs a fleet under random writes, reads and overlapping faults, and records every request for history_check.py.

Usage: history_load.py OUTPUT_DIRECTORY SEED PROFILE [ROUND_COUNT [NODE_COUNT [REGION_COUNT]]]
Each round has faults, then a heal, then a checkpoint without writes at which all interfaces are compared.
"""

import hashlib
import itertools
import json
import pickle
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import REQUEST_ERRORS, Fleet, run_nft
from library_client import Table
from lifecycle import make_clock_prefix
from network_clients import decode_serial, encode_serial, iterate_watch, query_dns
from polling import is_true_within
from workloads import start_thread

PROCESS_FAULTS = ["kill", "term", "pause", "reboot", "kill_many", "crash_loop"]
NETWORK_FAULTS = ["cut", "one_way", "partial", "loss", "slow"]
PROFILES = {
    "none": [],
    "gentle": ["short_pause", "short_restart", "light_loss"],
    "process": PROCESS_FAULTS,
    "ordinary": PROCESS_FAULTS + NETWORK_FAULTS,
    "operator": PROCESS_FAULTS + NETWORK_FAULTS + ["mute"] * 4 + ["remove"] * 4 + ["delete_table"],
    "mute": ["mute"] * 4 + ["kill", "reboot", "cut"],
    "disk_with_table": PROCESS_FAULTS[:3] + NETWORK_FAULTS + ["old_disk", "empty_disk"] * 2,
    "disk": PROCESS_FAULTS[:3]
    + NETWORK_FAULTS
    + ["old_disk_no_table", "empty_disk_no_table", "old_disk_reboot", "old_disk"],
    "disk_mute": ["kill", "mute", "mute", "old_disk_no_table", "empty_disk_no_table", "old_disk_reboot"],
}
PROFILES.update(clock=PROFILES["ordinary"], recovery=["recovery"], clock_recovery=["recovery"])
# "stall" uses a hidden option of the agent, so confirm what it shows with a real disk fault.
PROFILES.update(
    retention=PROFILES["operator"] + ["kill_move_region"] * 2,
    bad_disk=["stall", "full"] * 3 + ["kill", "term", "reboot", "cut", "slow"],
)
PROFILES["all"] = sorted(set(PROFILES["operator"] + PROFILES["disk"] + PROFILES["disk_with_table"]))
SHARED_APPS = ["app0", "app1", "app2", "app3"]
GROUP_SIZE, LEASE_TTL_S, FAULT_PHASE_S = 6, 3, 30

output_directory, seed, profile = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
round_count, node_count, region_count = map(int, sys.argv[4:] + ["4", "7", "2"][len(sys.argv) - 4 :])
output_directory.mkdir(parents=True, exist_ok=True)
record = {
    "profile": profile,
    "writes": [],
    "reads": [],
    "faults": [],
    "mutes": [],
    "watch_rows": [],
    "checkpoints": [],
    "notes": [],
    "backend": [],
}
get_time, serials = time.monotonic, itertools.count(1 << 17)
is_finished, may_write, lock = threading.Event(), threading.Event(), threading.RLock()
suspended_owners = set()
pending_writes, boot_counts, busy_nodes, network_rules, watch_mirrors = set(), {}, set(), {}, {}


def create_row(instance_id, app, state, **fields):
    return {"id": instance_id, "app": app, "state": state, "address": encode_serial(next(serials)), **fields}


def send_write(node, method, path, body, changes, **fields):
    """changes maps an id to its row, or to None for a delete."""
    if node in suspended_owners:
        return time.sleep(0.05)
    entry = {
        "owner": node.name,
        "start": get_time(),
        "status": None,
        "version": None,
        "request": f"{method} {path}",
        **fields,
        "changes": {
            key: row
            and (decode_serial(row["address"]), row["app"], row["state"], row.get("ttl_seconds"), "check" in row)
            for key, row in changes.items()
        },
    }
    pending_writes.add(id(entry))
    try:
        entry["status"], response = node.send_request(method, path, body, timeout_s=60)
        entry["version"] = json.loads(response).get("version")
        entry["error"] = json.loads(response).get("error")
    except ConnectionRefusedError:
        entry["status"] = "refused"
    except REQUEST_ERRORS:
        pass
    entry["end"] = get_time()
    pending_writes.discard(id(entry))
    if entry["status"] != "refused":
        record["writes"].append(entry)
    if entry["status"] != 200:
        time.sleep(0.1)
    return entry["status"] == 200


def run_writer(node, rng, mean_interval_s, filler_count):
    def create_random_row(key):
        return create_row(
            key,
            rng.choice(SHARED_APPS),
            rng.choice(["running"] * 4 + ["stopped", "stopped", "draining", "starting"]),
            **({"check": {"type": "tcp"}} if rng.random() < 0.3 else {}),
        )

    def create_group():
        running = rng.sample(range(GROUP_SIZE), GROUP_SIZE // 2)
        return {
            f"g{index}": create_row(f"g{index}", "group", "running" if index in running else "stopped")
            for index in range(GROUP_SIZE)
        }

    def create_filler(is_present):
        address = encode_serial(next(serials))
        rows = {
            f"filler{index}": {"id": f"filler{index}", "app": "filler", "state": "running", "address": address}
            if is_present
            else None
            for index in range(filler_count)
        }
        return rows, {"filler": rows["filler0"]}

    def send_transaction(changes, recorded_changes=None):
        body = [{"op": "upsert", **row} if row else {"op": "delete", "id": key} for key, row in changes.items()]
        rng.shuffle(body)
        return send_write(node, "POST", "/v1/transactions", {"changes": body}, recorded_changes or changes)

    def choose_key():
        return f"k{min(int(rng.expovariate(0.2)), 23)}"

    previous_rows = {}
    while not is_finished.wait(min(rng.expovariate(1 / mean_interval_s), 20) * (rng.random() < 0.7)):
        if not may_write.is_set():
            time.sleep(0.1)
            continue
        kind = rng.choices(
            ["put", "repeat", "delete", "small", "group", "bulk", "replace", "drain", "solo", "handover"],
            [30, 8, 14, 15, 15, 2, 1, 1, 1, 3],
        )[0]
        key = choose_key()
        mixed = {
            key: create_random_row(key) if rng.random() < 0.7 else None
            for key in [choose_key() for _ in range(rng.randint(2, 6))]
        }
        if kind in ("put", "repeat", "solo"):
            row = create_row("solo", f"solo-{node.name}", "running") if kind == "solo" else create_random_row(key)
            row = previous_rows[row["id"]] = previous_rows.get(key, row) if kind == "repeat" else row
            send_write(node, "PUT", f"/v1/instances/{row['id']}", row, {row["id"]: row})
        elif kind == "delete":
            send_write(node, "DELETE", f"/v1/instances/{key}", None, {key: None})
        elif kind in ("small", "group"):
            changes = mixed if kind == "small" else create_group()
            padding = {f"fillerpad{next(serials)}": None for _ in range(rng.choice([0, 0, 0, 20, 700]))}
            send_transaction({**changes, **padding}, changes)
        elif kind == "bulk":
            rows, summary = create_filler(rng.random() < 0.75)
            send_transaction({**mixed, **rows}, {**mixed, **summary})
        elif kind == "handover":
            # The app always has a running instance: each stop follows the acknowledged start of its successor.
            with handover_locks[node]:
                for new_id, old_id in (("solo2", "solo"), ("solo", "solo2")):
                    rows, summary = create_filler(True) if rng.random() < 0.5 else ({}, {})
                    started = {new_id: create_row(new_id, f"solo-{node.name}", "running")}
                    if send_transaction({**started, **rows}, {**started, **summary}):
                        send_transaction({old_id: create_row(old_id, f"solo-{node.name}", "stopped")})
        elif kind == "replace":
            rows, summary = create_filler(rng.random() < 0.5)
            changes = {
                **{f"k{index}": create_random_row(f"k{index}") if rng.random() < 0.6 else None for index in range(24)},
                **create_group(),
                "solo": create_row("solo", f"solo-{node.name}", "running"),
                "solo2": None,
                "lease0": None,
                "lease1": None,
            }
            with handover_locks[node]:
                send_write(
                    node,
                    "PUT",
                    "/v1/instances",
                    {"instances": [row for row in {**changes, **rows}.values() if row]},
                    {**changes, **summary},
                )
        else:
            send_write(node, "PUT", "/v1/drain", None, {}, drain=True)
            is_finished.wait(rng.choice([0, 0.3, 3, 6]))
            while not is_finished.is_set() and not may_write.wait(0.2):
                pass
            send_write(node, "DELETE", "/v1/drain", None, {}, drain=False)


def run_lease_client(node, rng):
    while not is_finished.is_set():
        row = create_row(f"lease{rng.randrange(2)}", "leased", "running", ttl_seconds=LEASE_TTL_S)
        for _ in range(rng.randint(1, 25)):
            if may_write.is_set():
                send_write(node, "PUT", f"/v1/instances/{row['id']}", row, {row["id"]: row})
            is_finished.wait(rng.choices([1, 3, 9], [15, 1, 1])[0])


def run_backend(rng):
    """Open and close the port that every row's check connects to."""
    while not is_finished.is_set():
        start = get_time()
        with socket.create_server(("0.0.0.0", 8080), backlog=4096):
            is_finished.wait(rng.uniform(2, 10))
        record["backend"].append((start, get_time()))
        is_finished.wait(rng.uniform(1, 7))


def choose_app(rng):
    return rng.choice(SHARED_APPS + ["group", "group", "leased"] + [f"solo-n{rng.randrange(node_count)}"] * 4)


def add_read(node, interface, app, start, is_fresh, rows):
    """Each row is (owner, id, version, serial, routable)."""
    record["reads"].append((node.name, interface, app, start, get_time(), is_fresh, rows))


def convert_row(row):
    return (
        sys.intern(row["node"]),
        sys.intern(row["id"]),
        row["version"],
        decode_serial(row["address"]),
        row.get("routable", True),
    )


def run_network_reader(node, rng):
    while not is_finished.wait(0.03):
        app, interface, start = (
            choose_app(rng),
            rng.choice(["routes", "stale_routes", "listing", "listing", "dns"]),
            get_time(),
        )
        try:
            if interface == "dns":
                code, is_stale, answer = query_dns(node, f"all.{app}")
                if code in (0, 3):
                    add_read(
                        node,
                        interface,
                        app,
                        start,
                        not is_stale,
                        [(None, None, None, serial, True) for serial in answer],
                    )
            elif interface == "listing":
                status, body = node.send_request("GET", f"/v1/instances?app={app}")
                if status == 200:
                    add_read(
                        node,
                        interface,
                        app,
                        start,
                        False,
                        [convert_row(json.loads(line)) for line in body.splitlines()],
                    )
            else:
                status, body = node.send_request(
                    "GET", f"/v1/routes/{app}?limit=500" + "&stale=true" * (interface == "stale_routes")
                )
                if status == 200:
                    answer = json.loads(body)
                    add_read(
                        node, interface, app, start, not answer.get("stale"), list(map(convert_row, answer["routes"]))
                    )
        except REQUEST_ERRORS:
            pass


def run_table_readers(nodes, rng):
    readers = {}
    while not is_finished.wait(0.025):
        for node in nodes:
            boot_count = boot_counts.get(node.name, 0)
            if node.name in readers and readers[node.name][0] != boot_count:
                readers.pop(node.name)[1].close()
            try:
                readers[node.name] = readers.get(node.name) or (boot_count, Table(node.table_path))
            except OSError:
                continue
            app, start = choose_app(rng), get_time()
            status, routes = readers[node.name][1].list_routes(app)
            if status < 0:
                record["notes"].append((start, "L8_lookup_error", node.name, status))
            else:
                rows = [
                    (route.node.decode(), route.id.decode(), route.version, int.from_bytes(route.address[5:8]), True)
                    for route in routes
                ]
                add_read(node, "table", app, start, status < 2, rows)


def run_watcher(node, app):
    while not is_finished.wait(0.1):
        rows, versions, freshness, last_heartbeat = {}, {}, None, get_time()
        try:
            for event in iterate_watch(node, f"app={app}" if app else "", b'"id":"filler'):
                kind, key = event["type"], (event.get("node"), event.get("id"))
                if kind == "upsert":
                    rows[key] = convert_row(event)
                    record["watch_rows"].append((node.name, get_time(), rows[key], versions.get(key, 0)))
                    versions[key] = event["version"]
                elif kind == "delete":
                    rows.pop(key, None)
                elif kind == "member" and not event["routable"]:
                    rows.update({key: (*row[:4], False) for key, row in rows.items() if key[0] == event["node"]})
                elif kind == "reset":
                    rows, freshness = {}, None
                elif kind == "synced" or (kind == "freshness" and freshness):
                    freshness = event
                elif kind == "heartbeat" and freshness and not event["has_backlog"]:
                    # The line has no time, so its state is taken to be at most 1 s older than the previous heartbeat.
                    add_read(
                        node,
                        "watch",
                        app,
                        last_heartbeat - 1,
                        not freshness["stale"] and not freshness["incomplete"],
                        list(rows.values()),
                    )
                    last_heartbeat = get_time()
                watch_mirrors[node.name, app] = rows
                if is_finished.is_set():
                    return
        except REQUEST_ERRORS:
            pass


def apply_network_rules():
    run_nft(
        "flush table ip faults\n"
        + "".join(
            f"add rule ip faults input ip saddr . ip daddr {{ {', '.join(f'{a.ip} . {b.ip}' for a, b in pairs)} }} udp dport 7401 {condition} drop\n"
            for pairs, condition in network_rules.values()
            if pairs
        )
    )


def set_mute(observer, owner, is_muted):
    start = get_time()
    for _ in range(600):
        try:
            if observer.send_request("PUT" if is_muted else "DELETE", f"/v1/members/{owner.name}/mute")[0] < 300:
                return record["mutes"].append((observer.name, owner.name, start, get_time(), is_muted))
        except REQUEST_ERRORS:
            pass
        time.sleep(0.2)
    record["notes"].append((start, "mute_failed", observer.name, owner.name))


def inject_process_fault(kind, node, duration_s, rng):
    with lock:
        if node in busy_nodes:
            return
        busy_nodes.add(node)
    if not node.is_running():
        record["notes"].append((get_time(), "unexpected_exit", node.name, node.process.returncode))
    fault = {"kind": kind, "node": node.name, "start": get_time()}
    if "pause" in kind:
        node.pause()
        time.sleep(duration_s)
        fault["end"] = get_time()
        node.resume()
    else:
        node.kill(
            signal.SIGTERM if kind == "term" or (kind == "short_restart" and rng.random() < 0.5) else signal.SIGKILL
        )
        if "reboot" in kind:
            node.simulate_reboot()
        if "move_region" in kind:
            node.region = rng.choice(["nrt", "syd", "ams"])
        if "no_table" in kind:
            node.table_path.unlink(missing_ok=True)
        if "reboot" in kind or "no_table" in kind or "move_region" in kind:
            boot_counts[node.name] = boot_counts.get(node.name, 0) + 1
        if "disk" in kind:
            shutil.rmtree(node.data_directory)
            if "old" in kind:
                shutil.copytree(rng.choice(sorted(fleet.directory.glob(f"backup-{node.name}-*"))), node.data_directory)
        if profile.startswith("clock"):
            fault["clock"] = rng.choice([-2 * 86400, -60, 0, 60, 2 * 86400])
            node.command_prefix = [
                *itertools.takewhile("env".__ne__, node.command_prefix),
                *make_clock_prefix(fault["clock"], shifts_file_times=True),
            ]
        for _ in range(rng.randint(2, 5) * (kind == "crash_loop")):
            node.start(get_seeds(node))
            time.sleep(rng.choice([0.02, 0.1, 0.3, 1]) * rng.uniform(0.5, 1.5))
            node.kill()
        time.sleep(duration_s)
        fault["end"] = get_time()
        node.start(get_seeds(node))
        time.sleep(0.1)
    record["faults"].append(fault)
    busy_nodes.discard(node)


def get_seeds(node):
    return [other for other in fleet.nodes if other is not node][:5]


def begin_cut(side):
    """Cut side off, and return the function that heals the cut."""
    pairs = [(a, b) for a, b in itertools.permutations(fleet.nodes, 2) if (a in side) != (b in side)]
    fault = {
        "kind": "cut",
        "pairs": [(a.name, b.name) for a, b in pairs],
        "start": get_time(),
        "condition": "",
        "side": [n.name for n in side],
    }
    network_rules[id(fault)] = pairs, ""
    apply_network_rules()

    def heal_cut():
        del network_rules[id(fault)]
        apply_network_rules()
        record["faults"] += [{**fault, "end": get_time()}] * bool(pairs)

    return heal_cut


def inject_late_recovery(rng):
    """One owner loses its disk after all its writes have left, and writes on the other side of a cut. Nothing may be lost."""
    owner, *others = rng.sample(fleet.nodes, node_count)
    lagging = others[: rng.randint(0, node_count - 3)]
    heal_first_cut = begin_cut(lagging)
    for _ in range(rng.randint(1, 2)):
        if rng.random() < 0.5:
            inject_process_fault(rng.choice(["kill", "reboot"]), owner, 0.1, rng)
        time.sleep(rng.uniform(1, 6))
    suspended_owners.add(owner)
    time.sleep(1)
    query = f"node={owner.name}"
    is_true_within(lambda: owner.is_ready() and owner.get_rows(query) == others[-1].get_rows(query), 30)
    heal_second_cut = begin_cut([owner, *lagging])
    thread = start_thread(
        inject_process_fault,
        rng.choice(["old_disk_no_table", "empty_disk_no_table", "old_disk_reboot", "empty_disk_reboot"]),
        owner,
        1,
        rng,
    )
    time.sleep(0.5)
    heal_first_cut()
    thread.join()
    suspended_owners.discard(owner)
    time.sleep(rng.uniform(8, 15))
    for _ in range(rng.randint(0, 2)):
        target = rng.choice([owner, rng.choice(others)])
        inject_process_fault(
            rng.choice(["kill", "term", "reboot"] if target in [owner, *lagging] else ["kill", "term"]),
            target,
            0.1,
            rng,
        )
        time.sleep(rng.uniform(0, 8))
    if rng.random() < 0.6:
        suspended_owners.add(owner)
    heal_second_cut()
    time.sleep(rng.choice([0, 0.5, 1, 2]) * rng.random())
    if rng.random() < 0.5:
        inject_process_fault(
            rng.choice(["kill", "pause"]), rng.choice([owner, owner, others[-1]]), rng.choice([0.1, 3, 10]), rng
        )
    may_write.clear()
    suspended_owners.discard(owner)


def inject_fault(kind, rng):
    if kind == "recovery":
        return inject_late_recovery(rng)
    node, nodes = rng.choice(fleet.nodes), fleet.nodes
    duration_s = rng.uniform(0, 3.5) if "short" in kind else rng.choice([0.1, 1, 4, 7, 10, 17]) * rng.uniform(0.7, 1.3)
    side = (
        rng.sample(nodes, rng.randint(1, len(nodes) // 2))
        if rng.random() < 0.7 or region_count == 1
        else [n for n in nodes if n.region == node.region]
    )
    if kind in NETWORK_FAULTS + ["light_loss"]:
        pairs, condition = [(a, b) for a in side for b in nodes if b not in side], ""
        if kind == "partial":
            pairs = [pair for pair in itertools.combinations(nodes, 2) if rng.random() < 0.5]
        reverse_pairs = [(b, a) for a, b in pairs]
        pairs = rng.choice([pairs, reverse_pairs]) if kind == "one_way" else pairs + reverse_pairs
        if "loss" in kind:
            condition = f"numgen random mod 100 < {20 if kind == 'light_loss' else rng.choice([20, 40, 70])}"
        if kind == "slow":
            condition = f"meta length > 600 limit rate over {rng.choice([10, 40])} kbytes/second"
        fault = {
            "kind": kind,
            "pairs": [(a.name, b.name) for a, b in pairs],
            "start": get_time(),
            "condition": condition,
            "side": [n.name for n in side],
        }
        with lock:
            network_rules[id(fault)] = pairs, condition
            apply_network_rules()
        time.sleep(duration_s)
        with lock:
            del network_rules[id(fault)]
            apply_network_rules()
        record["faults"].append({**fault, "end": get_time()})
    elif kind == "mute":

        def mute_temporarily(observer):
            with lock:
                if (observer, node) in busy_nodes:
                    return
                busy_nodes.add((observer, node))
            set_mute(observer, node, True)
            time.sleep(duration_s * rng.uniform(1, 1.5))
            set_mute(observer, node, False)
            busy_nodes.discard((observer, node))

        observers = rng.sample([n for n in nodes if n is not node], rng.randint(1, len(nodes) - 2))
        for thread in [start_thread(mute_temporarily, observer) for observer in observers]:
            thread.join()
    elif kind == "remove":
        for _ in range(20):
            try:
                dead = [
                    member["node"]
                    for member in node.get_json("/v1/members").get("members", [])
                    if member["status"] == "dead"
                ]
                start, target = get_time(), dead and rng.choice(dead)
                if target and node.send_request("DELETE", f"/v1/members/{target}")[0] < 300:
                    return record["faults"].append(
                        {"kind": kind, "target": target, "by": node.name, "start": start, "end": get_time()}
                    )
            except REQUEST_ERRORS:
                pass
            time.sleep(0.5)
    elif kind in ("stall", "full"):
        start, path = get_time(), node.data_directory / kind
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={path}", "bs=1M", f"count={(kind == 'full') * 32}"], capture_output=True
        )
        time.sleep(duration_s)
        path.unlink(missing_ok=True)
        record["faults"].append({"kind": kind, "target": node.name, "start": start, "end": get_time()})
    elif kind == "delete_table":
        node.table_path.unlink(missing_ok=True)
        record["faults"].append({"kind": kind, "target": node.name, "start": get_time(), "end": get_time()})
    elif kind == "kill_many":
        for thread in [
            start_thread(inject_process_fault, "kill", n, duration_s * rng.random(), rng)
            for n in rng.choice([side, nodes])
        ]:
            thread.join()
    else:
        inject_process_fault(kind, node, duration_s * (0.7 if kind == "short_restart" else 1), rng)


def record_checkpoint(dead_node=None):
    """Wait until all nodes but dead_node have converged, and record their listings and watch states."""
    nodes, dead_name = [node for node in fleet.nodes if node is not dead_node], dead_node and dead_node.name
    may_write.clear()
    start = get_time()
    time.sleep(LEASE_TTL_S + 1.5)
    while True:
        checkpoint = {
            "start": get_time(),
            "listings": {},
            "fillers": {},
            "statuses": {},
            "problems": [],
            "dead_node": dead_name,
            "dead_rows": {},
        }
        for node in nodes:
            if not node.is_running():
                record["notes"].append((get_time(), "unexpected_exit", node.name, node.process.returncode))
                node.start(get_seeds(node))
            try:
                status = checkpoint["statuses"][node.name] = node.get_json("/v1/status")
                code, body = node.send_request("GET", "/v1/instances")
                if code != 200 or not status["fresh"] or node.send_request("GET", "/v1/routes/absent")[0] != 200:
                    checkpoint["problems"].append((node.name, "not fresh", status["warnings"]))
                    continue
            except REQUEST_ERRORS as error:
                checkpoint["problems"].append((node.name, repr(error)))
                continue
            dead_text = f'"node":"{dead_name}"'.encode()
            lines, dead_lines = (
                [line for line in body.splitlines() if (dead_text in line) == is_dead] for is_dead in (False, True)
            )
            checkpoint["dead_rows"][node.name] = len(dead_lines)
            rows = [json.loads(line) for line in lines if b'"id":"filler' not in line]
            checkpoint["listings"][node.name] = sorted(map(convert_row, rows))
            status["listing_hash"] = hashlib.sha1(b"".join(sorted(lines))).hexdigest()
            if node is nodes[0]:
                for row in (json.loads(line) for line in lines if b'"id":"filler' in line):
                    counts = checkpoint["fillers"].setdefault(row["node"], {})
                    counts[decode_serial(row["address"])] = counts.get(decode_serial(row["address"]), 0) + 1
            for (name, app), mirror in list(watch_mirrors.items()):
                difference = {row for row in list(mirror.values()) if row[0] != dead_name} ^ {
                    convert_row(row) for row in rows if app in (None, row["app"])
                }
                if name == node.name and difference:
                    checkpoint["problems"].append((name, "watch differs", app, sorted(difference)[:6]))
        for field in ("digest", "listing_hash", "row_count"):
            values = {name: status.get(field) for name, status in checkpoint["statuses"].items()}
            if len(set(values.values())) > 1:
                checkpoint["problems"].append((field, values))
        checkpoint["problems"] += [("pending writes",)] * bool(pending_writes)
        if not checkpoint["problems"] or get_time() - start > 45:
            break
        time.sleep(1)
    record["checkpoints"].append({**checkpoint, "end": get_time(), "wait_s": get_time() - start})
    print(f"checkpoint after {get_time() - start:.1f} s: {checkpoint['problems']}")
    may_write.set()


def back_up_disks(index):
    for node in fleet.nodes:
        try:
            shutil.copytree(node.data_directory, fleet.directory / f"backup-{node.name}-{index}")
        except shutil.Error:
            pass  # A temporary file was renamed during the copy.


main_rng = random.Random(seed)


def create_rng():
    return random.Random(main_rng.random())


sys.setswitchinterval(0.002)
fleet = Fleet(
    node_count, ["nrt", "syd", "iad", "fra", "gru"][:region_count], ["--retention=3s"] * (profile == "retention")
)
for node in fleet.nodes * (profile == "bad_disk"):
    node.data_directory = Path("/dev/shm") / f"disk-{node.name}"
    node.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", node.data_directory], check=True)
    node.extra_arguments.append(f"--disk-stall-file={node.data_directory}/stall")
with fleet:
    record.update(nodes=[node.name for node in fleet.nodes], start=get_time(), wall_start=time.time(), filler_counts={})
    may_write.set()
    handover_locks = {node: threading.Lock() for node in fleet.nodes}
    for index, node in enumerate(fleet.nodes):
        row = create_row("solo", f"solo-{node.name}", "running")
        send_write(node, "PUT", "/v1/instances/solo", row, {"solo": row})
        filler_count = record["filler_counts"][node.name] = main_rng.choice([200, 990, 1500, 5000])
        client_count, interval_s = main_rng.choice([(4, 0.15), (2, 0.5), (1, 1), (1, 5)])
        for _ in range(client_count):
            start_thread(run_writer, node, create_rng(), interval_s, filler_count)
        if index % 2:
            start_thread(run_lease_client, node, create_rng())
        start_thread(run_network_reader, node, create_rng())
        start_thread(run_watcher, node, None)
        start_thread(run_watcher, node, main_rng.choice(SHARED_APPS))
    start_thread(run_table_readers, fleet.nodes, create_rng())
    start_thread(run_backend, create_rng())
    for round_index in range(round_count):
        time.sleep(2)
        back_up_disks(round_index)
        deadline, threads = get_time() + FAULT_PHASE_S, []
        mean_gap_s = main_rng.choice([1.5, 3, 5])
        while get_time() < deadline:
            if PROFILES[profile]:
                threads.append(start_thread(inject_fault, main_rng.choice(PROFILES[profile]), create_rng()))
            if "recovery" in profile:
                break
            if profile == "gentle":
                threads[-1].join()
            time.sleep(3 if profile == "gentle" else min(main_rng.expovariate(1 / mean_gap_s), 8))
        with lock:
            candidates = [
                node
                for node in fleet.nodes
                if not any(node in (entry if type(entry) is tuple else [entry]) for entry in busy_nodes)
            ]
            dead_node = (
                main_rng.choice(candidates)
                if candidates and "kill" in PROFILES[profile] and main_rng.random() < 0.5
                else None
            )
            busy_nodes.add(dead_node)
        if dead_node:
            death_time = get_time()
            dead_node.kill()
        for thread in threads:
            thread.join()
        if dead_node:
            time.sleep(max(death_time + 5 - get_time(), 0))
            record_checkpoint(dead_node)
            record["faults"].append({"kind": "kill", "node": dead_node.name, "start": death_time, "end": get_time()})
            dead_node.start(get_seeds(dead_node))
        busy_nodes.discard(dead_node)
        record_checkpoint()
    is_finished.set()
    record["end"] = get_time()
    record["quarantines"] = {node.name: node.get_json("/v1/quarantine") for node in fleet.nodes}
    time.sleep(1)
    with open(output_directory / "record.pickle", "wb") as file:
        pickle.dump({key: list(value) if isinstance(value, list) else value for key, value in record.items()}, file)
    for node in fleet.nodes:
        shutil.copy(node.log_path, output_directory)
