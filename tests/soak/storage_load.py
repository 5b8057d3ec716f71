"""Random writes under storage faults, with a checker. Usage: storage_load.py SEED SECONDS [FAULT,...]

Every node has several clients, each sequential on its own ids. After each round the faults end, and every node must
list, for each id, its last acknowledged write or a later one without an acknowledgement (P1, P8), whole transactions
only (docs/api.md). Shared-memory readers check throughout that no version decreases and no ended instance returns (P2,
P6), and that no fresh answer lacks the rows that never change (docs/guarantees.md). No agent may exit by itself.
"""

import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from disks import fill_file_system, mount_tmpfs, release_file_system, replace_directory
from harness import REQUEST_ERRORS, Fleet, Node, make_upsert, report_result, wait_until
from inspection import read_log_tail
from library_client import NO_ROUTE, Table

seed, duration_s = int(sys.argv[1]), float(sys.argv[2])
ALL_FAULTS = "kill,kill,term,pause,cut,full_disk,full_table,delete_table,delete_log,empty_disk,freeze"
faults = (sys.argv[3] if len(sys.argv) > 3 else ALL_FAULTS).split(",")
violations, counts = [], Counter()
start_time = time.monotonic()


def log_event(*values):
    print(f"{time.monotonic() - start_time:7.2f}", *values, flush=True)


def record_violation(kind, detail):
    counts[kind] += 1
    if counts[kind] <= 5:
        violations.append(kind)
        log_event("VIOLATION", kind, detail)


def summarize_row(row):
    return (
        row["app"],
        row["address"],
        row["state"],
        row.get("weight", 100),
        json.dumps(row.get("metadata", {}), sort_keys=True),
    )


class Client:
    def __init__(self, node, name, id_count, sizes, interval_s):
        self.node, self.name, self.id_count, self.sizes, self.interval_s = node, name, id_count, sizes, interval_s
        self.random = random.Random(f"{seed}-{node.name}-{name}")
        self.candidates, self.indeterminate, self.sequence = {}, [], 0

    def make_changes(self):
        rng = self.random
        self.sequence += 1
        if self.name == "probe":
            return [
                make_upsert(f"probe-{self.sequence}", "probe", weight=1),
                make_upsert(f"probe-{self.sequence - 3}", "probe", "stopped", weight=2),
                {"op": "delete", "id": f"probe-{self.sequence - 6}"},
                make_upsert("probe-counter", "probe", weight=self.sequence % 65535 + 1),
            ]
        size, delete_share = rng.choice(self.sizes), rng.choice([0, 0, 0.2, 0.5, 1])
        app_count, metadata_kind, has_lease = rng.choice([1, 5, 3000]), rng.randrange(5), rng.random() < 0.15
        changes = []
        for index in rng.sample(range(self.id_count), size):
            instance_id = f"{self.name}-{index}" + "x" * (index % 5 == 0) * 40
            if rng.random() < delete_share:
                changes.append({"op": "delete", "id": instance_id})
                continue
            metadata = [{}, {"v": str(self.sequence)}, {"v": "a" * 900}, None, {}][metadata_kind]
            if metadata is None:
                metadata = {"k": rng.randbytes(rng.randrange(1, 300)).hex()}
            change = make_upsert(
                instance_id,
                f"app{rng.randrange(app_count)}",
                rng.choice(["running"] * 4 + ["stopped", "starting"]),
                weight=self.sequence % 65535 + 1,
                metadata=metadata,
            )
            change["address"] = rng.choice(["127.0.0.2:80", "[::1]:8080"])
            if has_lease:
                change["ttl_seconds"] = rng.choice([1, 2])
            changes.append(change)
        return changes

    def run(self, stop_event):
        while not stop_event.wait(self.random.random() * self.interval_s):
            changes = self.make_changes()
            values = {change["id"]: summarize_row(change) if change["op"] == "upsert" else None for change in changes}
            try:
                status, body = self.node.send_request("POST", "/v1/transactions", {"changes": changes}, timeout_s=90)
            except ConnectionRefusedError:
                time.sleep(0.05)
                continue
            except TimeoutError:
                record_violation("write hangs", f"{self.node.name} {self.name}")
                status, body = 0, b""
            except REQUEST_ERRORS:
                status, body = 0, b""
            counts[f"status {status}"] += 1
            if status == 200:
                for instance_id, value in values.items():
                    self.candidates[instance_id] = [(self.sequence, value)]
            elif status == 0 or b"disk_" in body or (status == 503 and b"not_ready" not in body):
                for instance_id, value in values.items():
                    self.candidates.setdefault(instance_id, [(0, None)]).append((self.sequence, value))
                self.indeterminate.append((self.sequence, values))
            if status != 200:
                time.sleep(0.05)

    def check_rows(self, rows):
        sequences = {}
        for instance_id, candidates in self.candidates.items():
            row = rows.get((self.node.name, instance_id))
            value = row and summarize_row(row)
            sequences[instance_id] = [sequence for sequence, candidate in candidates if candidate == value]
            if not sequences[instance_id]:
                record_violation(
                    "P1", f"{self.node.name} {instance_id}: got {str(row)[:200]}, expected {str(candidates)[:400]}"
                )
            self.candidates[instance_id] = [(self.sequence, value)]
        for sequence, values in self.indeterminate:
            if any(sequences[key] == [sequence] for key in values) and any(
                max(sequences[key], default=sequence) < sequence for key in values
            ):
                record_violation(
                    "A5",
                    f"{self.node.name} {self.name} transaction {sequence} of {len(values)} changes is partly applied",
                )
        self.indeterminate = []


def observe_table(node):
    reader, versions, ended = Table(node.table_path), {}, set()
    while True:
        time.sleep(0.004)
        status, routes = reader.look_up_routes("probe", 10000)
        counts["lookups"] += 1
        if status < 0:
            record_violation("lookup error", f"{node.name} {status}")
        owners = {owner for owner, _ in routes}
        for key, version in routes.items():
            if key in ended:
                record_violation("P6", f"{node.name} routes {key} again, status {status}")
                ended.discard(key)
            if version < versions.get(key, 0):
                record_violation("P2", f"{node.name} {key} {versions[key]} -> {version}, status {status}")
            versions[key] = version
        for key in [key for key in versions if key[0] in owners and key not in routes and key[1] != "probe-counter"]:
            ended.add(key)
            del versions[key]
        if reader.look_up_routes(f"constant-{node.name}")[0] == NO_ROUTE:
            record_violation("G2", f"{node.name} has a fresh empty answer for its own constant row")


def mount_ext4(path, size_mib):
    image = Path("/dev/shm") / f"{path.name}.img"
    subprocess.run(
        f"truncate -s {size_mib}M {image} && mkfs.ext4 -q -m 0 {image} && mkdir -p {path} && mount -o loop {image} {path}",
        shell=True,
        check=True,
    )
    return path


rng = random.Random(seed)
fleet = Fleet(3, regions=("nrt", "nrt", "syd"))
for node in fleet.nodes:
    disk = fleet.directory / f"{node.name}-disk"
    node.data_directory = (mount_ext4(disk, 200) if "freeze" in faults else mount_tmpfs(disk, "200m")) / "data"
    node.table_path = mount_tmpfs(fleet.directory / f"{node.name}-shm", "128m") / "table"
frozen_nodes = set()


def thaw_disk(node):
    if node in frozen_nodes:
        frozen_nodes.remove(node)
        subprocess.run(["fsfreeze", "-u", node.data_directory.parent], check=True)


def stop_agent(node, signal_number):
    node.process.send_signal(signal_number)
    thaw_disk(node)
    node.kill(signal_number)


def restart_exited_agents():
    for node in fleet.nodes:
        if not node.is_running():
            tail = read_log_tail(node, 4)
            if "panic" in tail or not ("cannot grow" in tail or "No space left" in tail):
                record_violation("exit", f"{node.name} status {node.process.returncode}: {tail}")
            log_event("exited", node.name, tail.splitlines()[-1][:200])
            node.start()


with fleet:
    try:
        clients = []
        for node in fleet.nodes:
            node.commit_changes([make_upsert("constant", f"constant-{node.name}")])
            clients += [
                Client(node, "probe", 0, [], 0.05),
                Client(node, "small", 50, [1, 2, 20], 0.05),
                Client(node, "medium", 2000, [100, 999, 1000, 1001], 0.6),
            ]
            threading.Thread(target=observe_table, args=(node,), daemon=True).start()
        clients += [
            Client(fleet.nodes[0], "bulk", 40000, [3000, 12000, 35000], 1.5),
            Client(fleet.nodes[0], "other", 9000, [3000, 8000], 1),
        ]
        while time.monotonic() - start_time < duration_s and not violations:
            stop_event = threading.Event()
            threads = [threading.Thread(target=client.run, args=(stop_event,)) for client in clients]
            for thread in threads:
                thread.start()
            damaged_nodes = set()
            for _ in range(rng.randrange(4, 14)):
                time.sleep(rng.random() * 1.5)
                restart_exited_agents()
                node, fault = rng.choice(fleet.nodes + fleet.nodes[:1]), rng.choice(faults)
                log_event(fault, node.name)
                counts[fault] += 1
                if fault in ("kill", "term"):
                    stop_agent(node, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                    node.start()
                elif fault == "pause":
                    node.pause()
                    time.sleep(rng.random() * 2)
                    node.resume()
                elif fault == "cut":
                    fleet.heal_network() if rng.random() < 0.5 else fleet.cut_network([node])
                elif fault == "freeze":
                    if node in frozen_nodes:
                        thaw_disk(node)
                    else:
                        frozen_nodes.add(node)
                        subprocess.run(["fsfreeze", "-f", node.data_directory.parent], check=True)
                elif fault == "full_table":
                    fill_file_system(node.table_path.parent, rng.choice([0, 0, 300_000, 2_000_000]))
                elif node in frozen_nodes:
                    continue
                elif fault == "full_disk":
                    fill_file_system(node.data_directory.parent, rng.choice([0, 100_000, 2_000_000, 100_000_000]))
                elif node in damaged_nodes:
                    continue
                elif fault == "delete_table":
                    damaged_nodes.add(node)
                    node.table_path.unlink(missing_ok=True)
                elif fault == "delete_log":
                    damaged_nodes.add(node)
                    (node.data_directory / "rows.log").unlink(missing_ok=True)
                elif fault == "empty_disk":
                    damaged_nodes.add(node)
                    stop_agent(node, signal.SIGKILL)
                    replace_directory(node.data_directory, None)
                    node.start()
            time.sleep(rng.random() * 2)
            stop_event.set()
            fleet.heal_network()
            for node in fleet.nodes:
                thaw_disk(node)
                release_file_system(node.data_directory.parent)
                release_file_system(node.table_path.parent)
            for thread in threads:
                thread.join()
            time.sleep(1)
            restart_exited_agents()
            try:
                fleet.wait_for_all(Node.is_ready, 60, "ready")
                for node in fleet.nodes:
                    wait_until(
                        lambda: (
                            node.send_request(
                                "POST",
                                "/v1/transactions",
                                {"changes": [make_upsert("barrier", "barrier", weight=counts["rounds"] + 1)]},
                            )[0]
                            == 200
                        ),
                        30,
                        "a write succeeds",
                    )
                fleet.wait_for_equal_digests(120)
                fleet.wait_for_all(
                    lambda node: len(node.get_route_ids("barrier") or []) == 3, 30, "all owners are routed"
                )
            except TimeoutError as error:
                record_violation(
                    "P8", f"{error}: {[node.is_running() and node.get_json('/v1/status') for node in fleet.nodes]}"
                )
                break
            rows = rng.choice(fleet.nodes).get_rows()
            for client in clients:
                client.check_rows(rows)
            counts["rounds"] += 1
            log_event("round", counts["rounds"], "rows", len(rows))
            if "full_table" in faults and rng.random() < 0.5:
                # The file never shrinks, so only a new table can fill again.
                node = rng.choice(fleet.nodes)
                log_event("new table", node.name)
                node.kill()
                node.table_path.unlink(missing_ok=True)
                node.start()
                wait_until(node.is_ready, 60, "ready")
    finally:
        for node in fleet.nodes:
            thaw_disk(node)
        if violations:
            for node in fleet.nodes:
                print(f"--- {node.name}\n" + "\n".join(line[:260] for line in read_log_tail(node, 40).splitlines()))
report_result(bool(violations), f"seed {seed}: {dict(counts)}")
