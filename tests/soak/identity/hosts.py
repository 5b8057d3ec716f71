"""The hosts of a run, the network between them, and the record of what happens to both."""

import itertools
import threading
import time
from collections import defaultdict
from contextlib import contextmanager

from disks import create_backup, mount_tmpfs, replace_directory
from harness import GOSSIP_PORT, Fleet, run_nft, wait_until
from lifecycle import make_clock_prefix

get_time = time.monotonic


class Host:
    """One machine with an agent. Several can have one name, and `label` tells them apart."""

    def __init__(self, cluster, name, region):
        self.cluster, self.name, self.label = cluster, name, f"h{len(cluster.fleet.nodes)}"
        self.node = cluster.fleet.add_node(self.label, region)
        self.disk = mount_tmpfs(cluster.fleet.directory / f"{self.label}-disk", "32m")
        self.node.data_directory = self.disk / "data"
        self.stall_path = cluster.fleet.directory / f"{self.label}.stall"
        self.node.extra_arguments.append(f"--disk-stall-file={self.stall_path}")
        # Held during each write, so that a write is recorded with the history and boot that received it.
        self.write_lock = threading.Lock()
        self.boot = self.history = None
        self.is_retired, self.clock_offset_s = False, 0
        self.expected_rows = {}
        self.watched_rows = None
        self.reboot()
        self.begin_history()

    def start(self, bootstrap=False):
        seeds = [host.node for host in self.cluster.hosts if host.name != self.name]
        self.node.command_prefix = self.boot_prefix + make_clock_prefix(self.clock_offset_s)
        self.node.start([] if bootstrap else seeds, bootstrap)

    def accepts_writes(self):
        return self.node.get_json("/v1/status")["ready"]

    def wait_for_writes(self, timeout_s=90):
        wait_until(self.accepts_writes, timeout_s, f"{self.label} ({self.name}) accepts writes")

    def delete_table(self):
        self.node.kill()
        if self.node.table_path.exists():
            self.node.table_path.unlink()
            self.cluster.add_entry("table_losses", host=self.label, time=get_time())

    def reboot(self):
        self.delete_table()
        # The harness names the file of the boot ID after the node.
        self.node.name = self.label
        self.node.simulate_reboot()
        self.node.name, self.boot_prefix = self.name, self.node.command_prefix
        with self.write_lock:
            self.boot = next(self.cluster.ids)
        if self in self.cluster.hosts:
            self.record_live_boot()

    def record_live_boot(self):
        self.cluster.add_entry("boots", name=self.name, boot=self.boot, time=get_time())

    def begin_history(self, is_isolated=False):
        """Attribute later writes to a history that may lack earlier ones: all of them if is_isolated."""
        with self.write_lock:
            self.history = next(self.cluster.ids)
        self.cluster.add_entry("histories", id=self.history, name=self.name, time=get_time(), is_isolated=is_isolated)

    def record_disk_loss(self):
        self.cluster.add_entry("disk_losses", history=self.history, time=get_time())

    def record_purge(self, time, is_certain):
        """Record the start of an empty disk under a removed name, which hides that name's earlier rows."""
        self.cluster.add_entry("purges", name=self.name, history=self.history, time=time, is_certain=is_certain)
        # A backup of the removed server would bring its rows back.
        self.cluster.backups[self.name].clear()

    def replace_disk(self, backup, is_isolated=False):
        self.node.kill()
        replace_directory(self.node.data_directory, backup)
        # The table has all that the disk has lost.
        if not self.node.table_path.exists():
            self.record_disk_loss()
            self.begin_history(is_isolated)


class Cluster:
    def __init__(self, node_count):
        self.fleet, self.record = Fleet(0), defaultdict(list)
        self.ids = itertools.count(1)
        self.hosts, self.backups = [], defaultdict(list)
        self.network_rules, self.network_lock = {}, threading.Lock()
        self.hosts += [Host(self, f"n{index}", ("nrt", "syd")[index % 2]) for index in range(node_count)]
        self.names = [host.name for host in self.hosts]
        for host in self.hosts:
            host.record_live_boot()

    def add_entry(self, section, **fields):
        self.record[section].append(fields)

    def back_up_disks(self):
        for host in self.hosts:
            self.backups[host.name].append(create_backup(host.node))

    def set_network_rules(self, rule_id, rules):
        with self.network_lock:
            self.network_rules[rule_id] = rules
            lines = [
                f"add rule ip faults input udp dport {GOSSIP_PORT} {rule} drop"
                for rule in itertools.chain(*self.network_rules.values())
            ]
            run_nft("\n".join(["flush table ip faults", *lines]))

    @contextmanager
    def drop_packets(self, rules):
        rule_id = next(self.ids)
        self.set_network_rules(rule_id, rules)
        try:
            yield
        finally:
            self.set_network_rules(rule_id, [])

    @contextmanager
    def cut_network(self, side):
        addresses = "{ " + ", ".join(host.node.ip for host in side) + " }"
        start = get_time()
        with self.drop_packets(
            [f"ip saddr {addresses} ip daddr != {addresses}", f"ip saddr != {addresses} ip daddr {addresses}"]
        ):
            yield
        names, labels = [host.name for host in side], [host.label for host in side]
        self.add_entry("cuts", names=names, hosts=labels, start=start, end=get_time())

    @contextmanager
    def record_outage(self, name):
        start = get_time()
        yield
        self.add_entry("outages", name=name, start=start, end=get_time())
