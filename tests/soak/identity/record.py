"""Runs 7 agents under writes, reads and random faults, and writes the record that check.py reads.

Usage: record.py OUTPUT_DIRECTORY SEED EPISODE_COUNT [--upgrade] [--fault NAME]
An episode has one main fault and up to two others, a heal, and a checkpoint at which no client writes.
--upgrade starts the fleet on 0.3.0, and restarts it on this release under load in the first episode.
"""

import argparse
import json
import os
import random
import shutil
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import clients as client
from faults import BACKGROUND_FAULTS, MAIN_FAULTS, Faults
from hosts import Cluster, get_time

import harness
from harness import wait_until
from library_client import Table
from polling import is_true_within

MODES = ["plain", "plain", "plain", "idle", "replace", "bulk", "drain", "mute"]


def get_verdicts(host):
    return {member["node"]: member["verdict"] for member in host.node.get_json("/v1/members")["members"]}


def has_converged(cluster):
    statuses = [host.node.get_json("/v1/status") for host in cluster.hosts]
    verdicts = [verdict for host in cluster.hosts for verdict in get_verdicts(host).values()]
    return (
        all(status["ready"] and status["fresh"] for status in statuses)
        and len({status["digest"] for status in statuses}) == 1
        and len(verdicts) == len(cluster.hosts) ** 2
        and set(verdicts) <= {"routable", "drained", "muted"}
    )


def wait_for_convergence(cluster):
    if not is_true_within(lambda: has_converged(cluster), 120):
        views = {host.name: (host.node.get_json("/v1/status"), get_verdicts(host)) for host in cluster.hosts}
        raise TimeoutError(f"P8: no convergence within 120 s: {views}")


def count_deltas(cluster):
    lines = b"".join(host.node.send_request("GET", "/metrics")[1] for host in cluster.hosts).splitlines()
    return sum(int(line.split()[-1]) for line in lines if line.startswith(b"zroute_received_deltas_total"))


def repeat_write(write, *arguments):
    wait_until(lambda: write(*arguments), 30, f"{write.__name__} on {arguments[0].name}")


def read_view(host, interfaces):
    table = Table(host.node.table_path) if "library" in interfaces else None
    apps = [f"{name}-{suffix}" for name in host.cluster.names for suffix in client.APP_SUFFIXES]
    view = {"watch": host.watched_rows, "listing": [], "conflicts": []}
    for app in apps:
        view["listing"] += map(client.decode_row, host.node.get_rows(f"app={app}").values())
        instances = host.node.get_json(f"/v1/apps/{app}/explain")["instances"]
        view["conflicts"] += [[row["node"], row["row"]["id"]] for row in instances if row["verdict"] == "conflict"]
    for interface in interfaces:
        view[interface] = [client.look_up_routes(host, interface, app, table) for app in apps]
    if table:
        table.close()
    return view


def record_checkpoint(clients, backend):
    """Record the drains and mutes, lift them, and record every interface's rows. Return the first host's view."""
    cluster = clients.cluster
    wait_for_convergence(cluster)
    # Every lease ends, and an unhealthy instance needs up to 8 passes.
    time.sleep(10)
    wait_for_convergence(cluster)
    settings_time, verdicts = get_time(), {host.name: get_verdicts(host) for host in cluster.hosts}
    for host in cluster.hosts:
        for name, verdict in verdicts[host.name].items():
            if verdict == "muted":
                repeat_write(client.set_mute, host, name, False)
        if verdicts[host.name][host.name] == "drained":
            repeat_write(client.set_drain, host, False)
    time.sleep(2)
    wait_for_convergence(cluster)
    views = {host.label: read_view(host, clients.interfaces) for host in cluster.hosts}
    fields = {"settings_time": settings_time, "verdicts": verdicts, "is_backend_up": backend.is_up}
    cluster.add_entry("checkpoints", **fields, views=views, time=get_time())
    return views[cluster.hosts[0].label]


def repair_rows(cluster, generator, view):
    """Write most of the running rows that are not routed, as the runbook says. The rest stay for the next episode."""
    for host in cluster.hosts:
        unrouted_ids = {row[1] for row in view["listing"] if row[0] == host.name and row[4:] == ["running", False]}
        changes = {
            row_id: host.expected_rows.get(row_id)
            for row_id in sorted(unrouted_ids - {*client.SWAP_IDS, "lease"})
            if generator.random() < 0.8
        }
        if not any(row[:2] == [host.name, "canary"] for row in view["listing"]):
            changes |= {row_id: client.create_content(host.name, row_id) for row_id in client.ROW_IDS}
        repeat_write(client.write_rows, host, changes | client.create_swap(host.name, "swap-0"))


def restart_fleet(cluster, program):
    with ExitStack() as outages:
        for host in cluster.hosts:
            outages.enter_context(cluster.record_outage(host.name))
            host.node.kill()
        harness.ZROUTE = program
        for host in cluster.hosts:
            host.start()
        for host in cluster.hosts:
            host.wait_for_writes()


def run_faults(clients, generator, fault_name):
    hosts = generator.sample(clients.cluster.hosts, len(clients.cluster.hosts))
    main_fault = getattr(Faults, fault_name) if fault_name else generator.choice(MAIN_FAULTS)
    faults = [main_fault, *generator.choices(BACKGROUND_FAULTS, k=generator.choice([0, 1, 1, 2]))]
    with ThreadPoolExecutor() as executor:
        results = []
        for fault, host in zip(faults, hosts):
            text = f"{fault.__name__} on {host.label} ({host.name}, {clients.modes[host.name]})"
            clients.cluster.add_entry("faults", time=get_time(), kind=fault.__name__, text=text)
            results.append(executor.submit(fault, Faults(clients, random.Random(generator.random()), host, hosts[3:])))
            time.sleep(generator.random() * 5)
        for result in results:
            result.result()


def run_episodes(cluster, options):
    generator, program = random.Random(options.seed), harness.ZROUTE
    clients = client.Clients(cluster, options.seed)
    _, backend = [client.Backend(port) for port in client.CHECK_PORTS.values()]
    if options.upgrade:
        harness.ZROUTE = Path(os.environ["ZROUTE_0_3_0_BIN_DIR"]) / "zroute"
    for host in cluster.hosts:
        host.start(bootstrap=host is cluster.hosts[0])
        host.wait_for_writes()
        clients.add_host(host)
    view = {"listing": []}
    for index in range(options.episode_count):
        repair_rows(cluster, generator, view)
        cluster.back_up_disks()
        clients.modes = {name: generator.choice(MODES) for name in cluster.names}
        clients.may_write.set()
        time.sleep(3)
        backend.is_up = generator.random() < 0.6
        if harness.ZROUTE != program or generator.random() < 0.1:
            time.sleep(8)
            cluster.add_entry("faults", time=get_time(), kind="restart_fleet", text="restart_fleet")
            restart_fleet(cluster, program)
        clients.interfaces = ["http", "dns", "library"]
        run_faults(clients, generator, options.fault)
        time.sleep(generator.choice([0, 0, 4, 14]))
        clients.may_write.clear()
        view = record_checkpoint(clients, backend)
        counts = f"{len(view['conflicts'])} conflicts; the running agents have received {count_deltas(cluster)} deltas"
        print(f"seed {options.seed}: episode {index} has {counts}")


parser = argparse.ArgumentParser()
parser.add_argument("output_directory", type=Path)
parser.add_argument("seed", type=int)
parser.add_argument("episode_count", type=int)
parser.add_argument("--upgrade", action="store_true")
parser.add_argument("--fault")
options = parser.parse_args()
options.output_directory.mkdir(parents=True, exist_ok=True)
cluster = Cluster(7)
try:
    run_episodes(cluster, options)
except Exception:
    cluster.add_entry("errors", time=get_time(), text=traceback.format_exc())
record = {section: list(entries) for section, entries in list(cluster.record.items())}
(options.output_directory / "record.json").write_text(json.dumps(record))
for node in cluster.fleet.nodes:
    node.kill()
    if node.log_path.exists():
        shutil.copy(node.log_path, options.output_directory)
shutil.rmtree(cluster.fleet.directory, ignore_errors=True)
