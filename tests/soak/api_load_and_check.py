"""Random writes, leases, checks and faults on 4 agents. Usage: api_load_and_check.py SEED SECONDS [RETENTION]

After each round of faults the writers pause, and on every running agent (faults may still be active):
- each mirror built from /v1/watch must equal /v1/routes and /v1/instances, as must explain, apps and Prometheus targets;
- the agent's own rows must equal the acknowledged writes, with the verdicts that leases, checks and reboots imply.
All the time, no version in a watch may go backward, no watch may end regularly, and a lookup must show an acknowledged write.
"""

import json
import random
import signal
import sys
import threading
import time

from api_helpers import Instance, Mirror
from harness import REQUEST_ERRORS, Fleet, report_result

SEED, DURATION_S = int(sys.argv[1]), float(sys.argv[2])
RETENTION = sys.argv[3] if len(sys.argv) > 3 else "72h"
APPS, IDS, PORTS = [f"app{index}" for index in range(5)], [f"i{index}" for index in range(60)], range(9000, 9004)
ROUTE_FIELDS = ("node", "id", "app", "address", "weight", "region", "version")
rng, violations, counts = random.Random(SEED), [], {"writes": 0, "comparisons": 0, "faults": 0, "mirrors": 0}


def log(*values):
    print(f"{time.monotonic() - start_time:7.2f}", *values, flush=True)


def to_set(rows, fields=ROUTE_FIELDS):
    return {tuple(row[field] for field in fields) + (json.dumps(row["metadata"]),) for row in rows}


class Writer(threading.Thread):
    def __init__(self, node):
        super().__init__(daemon=True)
        self.node, self.rng, self.lock = node, random.Random(f"{SEED}{node.name}"), threading.Lock()
        self.rows, self.uncertain_ids, self.rebooted_ids, self.is_active, self.renewal_time = {}, set(), set(), True, 0

    def create_row(self, row_id):
        choose = self.rng.choice
        row = {
            "id": row_id,
            "app": choose(APPS),
            "address": f"127.0.0.2:{choose(PORTS)}",
            "weight": choose([1, 100]),
            "state": choose(["running"] * 6 + ["starting", "draining", "stopped"]),
            "metadata": {"k": "x" * choose([1, 2, 900])},
        }
        if row_id in self.rows and self.rng.random() < 0.5:
            row.update({field: self.rows[row_id][field] for field in ("app", "address")})
        if self.rng.random() < 0.3:
            row["ttl_seconds"] = 1 if int(row_id[1:]) % 2 else 4
        if self.rng.random() < 0.15:
            row["check"] = choose(
                [{"type": "tcp", "interval_seconds": 1}, {"type": "http", "path": "/h", "interval_seconds": 1}]
            )
        return row

    def write(self, changes, is_replacement=False):
        try:
            if is_replacement:
                changes = {**dict.fromkeys(IDS), **changes}
                status, _ = self.node.send_request(
                    "PUT", "/v1/instances", {"instances": [row for row in changes.values() if row]}, 60
                )
            else:
                body = [{"op": "upsert", **row} if row else {"op": "delete", "id": key} for key, row in changes.items()]
                status, _ = self.node.send_request("POST", "/v1/transactions", {"changes": body}, 60)
        except ConnectionRefusedError:
            return
        except REQUEST_ERRORS:
            status = 0
        if status != 200:
            return self.uncertain_ids.update(changes)
        counts["writes"] += 1
        self.uncertain_ids -= changes.keys()
        self.rebooted_ids -= changes.keys()
        self.rows = {key: row for key, row in {**self.rows, **changes}.items() if row}
        try:
            app = self.rng.choice(APPS)
            for route in self.node.get_json(f"/v1/routes/{app}?limit=1000&stale=true").get("routes", []):
                row = changes.get(route["id"], route) if route["node"] == self.node.name else route
                if not row or any(
                    row[field] != route[field] for field in ("app", "address", "state", "weight", "metadata")
                ):
                    violations.append(f"{self.node.name} routes {route['id']} as it was before an acknowledged write")
        except (*REQUEST_ERRORS, ValueError):
            pass

    def run(self):
        while True:
            time.sleep(0.04)
            with self.lock:
                if time.monotonic() > self.renewal_time:
                    self.renewal_time = time.monotonic() + 0.7
                    self.write({key: row for key, row in self.rows.items() if row.get("ttl_seconds") == 4})
                if self.is_active:
                    is_replacement = self.rng.random() < 0.01
                    ids = self.rng.sample(IDS, 50 if is_replacement else self.rng.choice([1, 1, 1, 1, 2, 5, 25]))
                    self.write(
                        {key: self.create_row(key) if self.rng.random() < 0.85 else None for key in ids}, is_replacement
                    )

    def compare_own_rows(self, listing):
        is_drained = self.node.get_json("/v1/status")["drained"]
        for key in set(IDS) - self.uncertain_ids:
            expected, actual = self.rows.get(key), listing.get((self.node.name, key))
            if not expected or not actual:
                if expected or actual:
                    yield f"own row {key}: expected {expected}, got {actual}"
                continue
            is_routable = (
                expected["state"] == "running"
                and not is_drained
                and key not in self.rebooted_ids
                and expected.get("ttl_seconds") != 1
                and ("check" not in expected or int(expected["address"][-4:]) in instances)
            )
            if (
                any(actual.get(field) != value for field, value in expected.items())
                or actual["routable"] != is_routable
            ):
                yield f"own row {key}: expected routable={is_routable}, got { {**actual, 'metadata': 0} }"


def compare_interfaces(node):
    listing = node.get_rows()
    if listing is None:
        return
    yield from writers[node].compare_own_rows(listing)
    node_mirrors = [mirror for mirror in mirrors if mirror.node is node and not mirror.has_ended]
    summaries = {summary["app"]: summary for summary in node.get_json("/v1/apps")["apps"]}
    is_isolated = sum(member["status"] != "dead" for member in node.get_json("/v1/members")["members"]) == 1
    for app in APPS:
        answer = node.get_json(f"/v1/routes/{app}?limit=1000&stale=true")
        is_stale = answer.get("stale", False)
        routes, app_rows = (
            set() if is_stale else to_set(answer["routes"]),
            [row for row in listing.values() if row["app"] == app],
        )
        if to_set(row for row in app_rows if row["routable"]) != routes:
            yield f"{app}: the listing differs from the routes"
        if to_set(node.get_rows(f"app={app}").values()) != to_set(app_rows):
            yield f"{app}: the listings differ"
        if node.get_json(f"/v1/apps/{app}/explain")["routable_count"] != len(routes):
            yield f"{app}: explain differs"
        if summaries.get(app, {}).get("routable_count", 0) != len(routes):
            yield f"{app}: /v1/apps differs"
        # Discovery also counts last known routes, and may give 503 instead of a stale answer.
        status, targets = node.send_request("GET", f"/v1/prometheus/targets?app={app}")
        extra_count = len(json.loads(targets)) - len(answer["routes"]) if status == 200 else None
        if not (is_stale if extra_count is None else extra_count == 0 or (extra_count > 0 and is_isolated)):
            yield f"{app}: the Prometheus targets differ"
        for mirror in (mirror for mirror in node_mirrors if mirror.app in (None, app)):
            with mirror.lock:
                rows = [dict(row) for row in mirror.rows.values() if row["app"] == app]
            name = f"{app}: mirror of {mirror.app}"
            if difference := to_set(row for row in rows if row["routable"]) ^ routes:
                yield f"{name} differs from the routes: {[(entry[:7], entry in routes) for entry in difference][:3]}"
            if to_set(app_rows) - to_set(rows):
                yield f"{name} lacks listed rows"
            owners = {owner for owner, _ in listing}
            if to_set(row for row in rows if row["node"] in owners) - to_set(app_rows):
                yield f"{name} has rows that the listing lacks"
            if is_stale and not (mirror.is_stale or mirror.is_incomplete):
                yield f"{name} is complete, but the answer is stale"
            order = list(dict.fromkeys(route["region"] for route in answer["routes"]))
            if [region for region in mirror.regions if region in order] != order:
                yield f"{name} has the regions {mirror.regions}, the routes have {order}"
            counts["comparisons"] += 1


def inject_fault():
    node, other = rng.sample(fleet.nodes, 2)
    fault = rng.choice(
        [
            "kill",
            "stop",
            "restart",
            "reboot",
            "pause",
            "cut",
            "heal",
            "heal",
            "start",
            "start",
            "drain",
            "undrain",
            "undrain",
            "mute",
            "unmute",
            "purge",
            "region",
            "port",
            "lose_table",
            "wait",
            "loss",
        ]
    )
    log(fault, node.name, other.name)
    counts["faults"] += 1
    if fault in ("kill", "stop") and len(fleet.get_running_nodes()) > 2:
        node.kill(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
    elif fault in ("restart", "region", "lose_table"):
        node.kill(rng.choice([signal.SIGKILL, signal.SIGTERM]))
        if fault == "region":
            node.region = rng.choice(["nrt", "syd", "iad", "fra"])
        if fault == "lose_table":
            node.table_path.unlink(missing_ok=True)
        node.start()
    elif fault == "reboot":
        node.simulate_reboot()
        with writers[node].lock:
            writers[node].rebooted_ids = set(IDS)
        node.start()
    elif fault == "pause" and node.process:
        node.pause()
        time.sleep(rng.choice([1, 4, 9]))
        node.resume()
    elif fault == "cut":
        fleet.cut_network(rng.choice([[node], [node, other]]))
    elif fault == "loss":
        fleet.drop_packets(fleet.nodes, [node], "numgen random mod 100 < 30")
    elif fault == "heal":
        fleet.heal_network()
    elif fault == "start":
        [stopped.start() for stopped in fleet.nodes if not stopped.process]
    elif fault in ("drain", "undrain"):
        node.send_request("PUT" if fault == "drain" else "DELETE", "/v1/drain")
    elif fault == "mute":
        node.send_request("PUT", f"/v1/members/{other.name}/mute")
    elif fault == "unmute":
        [
            agent.send_request("DELETE", f"/v1/members/{member.name}/mute")
            for agent in fleet.get_running_nodes()
            for member in fleet.nodes
        ]
    elif fault == "purge":
        log([node.send_request("DELETE", f"/v1/members/{member.name}")[0] for member in fleet.nodes])
    elif fault == "port":
        port = rng.choice(PORTS)
        instances.pop(port).close() if port in instances else instances.update({port: Instance("127.0.0.2", port)})
    elif fault == "wait":
        time.sleep(8)


start_time = time.monotonic()
with Fleet(4, extra_arguments=["--retention", RETENTION]) as fleet:
    instances = {port: Instance("127.0.0.2", port) for port in PORTS[:3]}
    writers, mirrors = {node: Writer(node) for node in fleet.nodes}, []
    [writer.start() for writer in writers.values()]
    while time.monotonic() - start_time < DURATION_S:
        for writer in writers.values():
            writer.is_active = rng.random() < 0.7
        for _ in range(rng.randint(1, 4)):
            for node in fleet.get_running_nodes():
                own_mirrors = [mirror for mirror in mirrors if mirror.node is node and not mirror.has_ended]
                if len(own_mirrors) >= 4:
                    own_mirrors[-1].close()
                mirrors.append(Mirror(node, rng.choice([None, *APPS[:2]]) if own_mirrors else None))
                counts["mirrors"] += 1
            try:
                inject_fault()
            except REQUEST_ERRORS:
                pass
            time.sleep(rng.choice([0, 0.05, 0.3, 1.5]))
        for writer in writers.values():
            writer.is_active = False
        for node in fleet.get_running_nodes():
            if not node.is_running():
                violations.append(f"{node.name} exited: {node.log_path.read_text()[-400:]}")
                log("VIOLATION", violations[-1])
                node.process = None
                continue
            deadline, differences = time.monotonic() + 25, ["no answer"]
            while differences and time.monotonic() < deadline and node.is_running():
                try:
                    differences = list(compare_interfaces(node))
                except (*REQUEST_ERRORS, KeyError, AttributeError) as error:
                    differences = [repr(error)]
                time.sleep(0.3 * bool(differences))
            if differences:
                violations.append(f"{node.name}: {differences[:4]}")
                log("VIOLATION", violations[-1])
        for mirror in mirrors:
            if mirror.violations or mirror.has_regular_end:
                violations.append(
                    f"watch of {mirror.app} on {mirror.node.name}: {mirror.violations[:2]}, regular end: {mirror.has_regular_end}"
                )
                log("VIOLATION", violations[-1])
                mirror.violations = []
        mirrors = [mirror for mirror in mirrors if not mirror.has_ended]
report_result(bool(violations), f"{len(violations)} violations {violations[:3]} in {counts}")
