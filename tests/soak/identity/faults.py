"""The faults of an episode. Each returns once its host accepts writes again, and its network is healed."""

import signal
import subprocess
import time
from contextlib import ExitStack, nullcontext

from clients import leave_fleet
from hosts import Host, get_time

from disks import create_backup, fill_file_system, release_file_system, replace_directory
from harness import wait_until
from inspection import is_dead
from polling import is_true_within

CLOCK_OFFSETS_S = [0, 0, 0, -86400, 86400]


class Faults:
    """`peers` are hosts that no other fault of the episode affects."""

    def __init__(self, clients, generator, host, peers):
        self.clients, self.cluster, self.generator = clients, clients.cluster, generator
        self.host, self.peers = host, peers

    def choose_option(self, description, options):
        option = self.generator.choice(options)
        self.cluster.add_entry("notes", time=get_time(), text=f"{self.host.name} {description}: {option}")
        return option

    def sleep_randomly(self, *durations_s):
        time.sleep(self.choose_option("sleep", durations_s))

    def choose_backup(self):
        backups = self.cluster.backups[self.host.name]
        index = self.choose_option("backup", [None, None, 0, -1, self.generator.randrange(len(backups))])
        return None if index is None else backups[index]

    def lose_memory(self, options=("nothing", "table", "boot")):
        loss = self.choose_option("loses", options)
        self.host.clock_offset_s = self.choose_option("clock offset", CLOCK_OFFSETS_S)
        {"nothing": self.host.node.kill, "table": self.host.delete_table, "boot": self.host.reboot}[loss]()

    def start_host(self):
        self.host.start()
        self.host.wait_for_writes()

    def remove_member(self, observer):
        def send_removal():
            return observer.node.send_request("DELETE", f"/v1/members/{self.host.name}")[0] == 204

        wait_until(send_removal, 40, f"the removal of {self.host.name}")

    def restart_agent(self):
        with self.cluster.record_outage(self.host.name):
            self.host.node.kill(self.choose_option("signal", [signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            self.sleep_randomly(0, 0, 1, 9, 17)
            self.start_host()

    def pause_agent(self):
        with self.cluster.record_outage(self.host.name):
            self.host.node.pause()
            self.sleep_randomly(1, 2, 6, 12)
            self.host.node.resume()

    def reboot_host(self):
        with self.cluster.record_outage(self.host.name):
            self.lose_memory(["table", "boot", "boot"])
            self.sleep_randomly(0, 3, 9)
            self.start_host()

    def crash_repeatedly(self):
        with self.cluster.record_outage(self.host.name):
            for _ in range(6):
                self.host.node.kill()
                self.host.start()
                time.sleep(self.generator.random() ** 2)
            self.host.wait_for_writes()

    def lose_packets(self):
        with self.cluster.drop_packets([f"ip daddr {self.host.node.ip} numgen random mod 100 < 15"]):
            time.sleep(12)

    def fail_disk(self):
        host, failure = self.host, self.choose_option("disk", ["full", "full", "stalled"])
        if failure == "full":
            fill_file_system(host.disk)
        else:
            host.stall_path.touch()
        time.sleep(6)
        restarts = self.choose_option("restarts", [False, True])
        with self.cluster.record_outage(host.name) if restarts else nullcontext():
            if restarts:
                self.lose_memory()
                host.start()
            time.sleep(4)
            release_file_system(host.disk)
            host.stall_path.unlink(missing_ok=True)
            if not host.node.is_running():
                host.start()
            host.wait_for_writes()

    def cut_host(self):
        with self.cluster.cut_network([self.host, *self.peers[: self.choose_option("companions", [0, 1, 2])]]):
            self.sleep_randomly(3, 9, 17)

    def reboot_in_cut(self):
        side = [self.host, *self.peers[: self.choose_option("companions", [0, 1, 2])]]
        with self.cluster.record_outage(self.host.name):
            with self.cluster.cut_network(side):
                self.sleep_randomly(0, 3, 9)
                self.lose_memory(["table", "boot", "boot"])
                self.host.start()
                self.sleep_randomly(8, 18)
            self.host.wait_for_writes()

    def reboot_most_hosts(self):
        hosts = [self.host, *self.peers[: self.choose_option("companions", [3, 4])]]
        with ExitStack() as outages:
            for host in hosts:
                outages.enter_context(self.cluster.record_outage(host.name))
                host.reboot()
            for host in hosts:
                self.sleep_randomly(0, 0, 4)
                host.start()
            for host in hosts:
                host.wait_for_writes()

    def lose_disk(self):
        for _ in range(self.choose_option("repetitions", [1, 1, 2, 3])):
            with self.cluster.record_outage(self.host.name):
                self.lose_memory()
                self.host.replace_disk(self.choose_backup())
                self.sleep_randomly(0, 0, 8)
                self.start_host()
            self.sleep_randomly(0, 1, 3)

    def lose_disk_with_late_holder(self):
        """Only one peer has the host's last writes, and is out of reach while the host starts and writes."""
        holder = self.peers[0]
        with self.cluster.record_outage(self.host.name), self.cluster.record_outage(holder.name):
            with self.cluster.cut_network([self.host, holder]):
                self.sleep_randomly(3, 9)
                self.lose_memory(["table", "table", "boot"])
                holder.node.pause()
            with self.cluster.cut_network([holder]):
                holder.node.resume()
                self.host.replace_disk(self.choose_backup())
                self.start_host()
                self.sleep_randomly(1, 6)
                if self.choose_option("restarts", [False, True]):
                    self.lose_memory()
                    self.start_host()

    def lose_disk_in_isolation(self):
        with self.cluster.record_outage(self.host.name):
            with self.cluster.cut_network([self.host]):
                self.lose_memory()
                self.host.replace_disk(self.choose_backup(), is_isolated=True)
                self.host.start()
                time.sleep(16)
            self.host.wait_for_writes()

    def remove_and_return(self):
        with self.cluster.record_outage(self.host.name):
            is_cut = self.choose_option("is only cut off", [False, True])
            with self.cluster.cut_network([self.host]) if is_cut else nullcontext():
                if not is_cut:
                    self.lose_memory()
                self.remove_member(self.peers[0])
                self.sleep_randomly(0, 3)
            if not is_cut:
                self.start_host()

    def remove_and_replace(self):
        with self.cluster.record_outage(self.host.name):
            self.lose_memory(["table", "boot"])
            self.remove_member(self.peers[0])
            time.sleep(3)
            self.host.replace_disk(None)
            self.host.record_purge(get_time(), is_certain=True)
            self.start_host()

    def leave_and_return(self):
        with self.cluster.record_outage(self.host.name):
            wait_until(lambda: not self.host.node.is_running() or leave_fleet(self.host), 40, "the leave")
            wait_until(lambda: not self.host.node.is_running(), 20, f"{self.host.name} exits after its leave")
            self.lose_memory()
            self.sleep_randomly(0, 3, 12)
            if self.choose_option("loses its disk", [False, True, True]):
                backup = self.choose_backup()
                self.host.replace_disk(backup)
                if not backup:
                    self.host.record_purge(get_time(), is_certain=False)
            self.start_host()

    def create_namesake(self, backup):
        namesake = Host(self.cluster, self.host.name, self.host.node.region)
        namesake.clock_offset_s = self.choose_option("namesake's clock offset", CLOCK_OFFSETS_S)
        namesake.expected_rows = dict(self.host.expected_rows)
        namesake.node.data_directory.mkdir()
        replace_directory(namesake.node.data_directory, backup)
        return namesake

    def retire_host(self, host):
        host.node.kill()
        host.is_retired = True
        subprocess.run(["umount", "--lazy", host.disk], check=True)

    def start_clone(self):
        clone = self.create_namesake(self.choose_option("disk", [None, create_backup(self.host.node)]))
        clone.start()
        self.clients.add_host(clone)
        wait_until(lambda: not clone.node.is_running(), 60, f"the clone of {clone.name} exits")
        self.retire_host(clone)

    def replace_across_cut(self):
        original, observer, start = self.host, self.peers[-1], get_time()
        with self.cluster.record_outage(original.name):
            with self.cluster.cut_network([original, *self.peers[: self.choose_option("companions", [0, 1])]]):
                wait_until(lambda: is_dead(observer.node, original.node), 40, f"{original.name} counts as dead")
                if is_removed := self.choose_option("removes", [False, False, True]):
                    self.remove_member(observer)
                backup = self.choose_backup()
                replacement, replacement_time = self.create_namesake(backup), get_time()
                replacement.start()
                self.clients.add_host(replacement)
                replacement.wait_for_writes()
                self.sleep_randomly(2, 6)
                step = self.choose_option("original", ["runs", "runs", "restarts", "ends"])
                if step != "runs":
                    original.node.kill()
                if step == "restarts":
                    original.start()
                    is_true_within(original.accepts_writes, 13)
                elif step == "ends":
                    original.record_disk_loss()
            namesakes = [original, replacement]
            wait_until(lambda: not all(host.node.is_running() for host in namesakes), 120, "one namesake exits")
            exited, survivor = sorted(namesakes, key=lambda host: host.node.is_running())
            self.retire_host(exited)
            if is_removed and not backup and survivor is replacement:
                replacement.record_purge(replacement_time, is_certain=False)
            self.cluster.add_entry("namesakes", hosts=[exited.label, survivor.label], start=start, end=get_time())
            self.cluster.hosts[self.cluster.hosts.index(original)] = survivor
            survivor.record_live_boot()
            survivor.wait_for_writes()


BACKGROUND_FAULTS = [
    Faults.restart_agent,
    Faults.pause_agent,
    Faults.reboot_host,
    Faults.crash_repeatedly,
    Faults.lose_packets,
    Faults.fail_disk,
    Faults.lose_disk,
]
MAIN_FAULTS = [
    Faults.cut_host,
    Faults.reboot_in_cut,
    Faults.reboot_most_hosts,
    Faults.fail_disk,
    Faults.lose_disk,
    Faults.lose_disk_in_isolation,
    Faults.remove_and_return,
    Faults.remove_and_replace,
    Faults.leave_and_return,
    Faults.start_clone,
    *[Faults.lose_disk_with_late_holder, Faults.replace_across_cut] * 3,
]
