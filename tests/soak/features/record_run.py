"""Runs 7 agents and 2 followers under load and faults, and writes the record that check_record.py reads.

Usage: record_run.py OUTPUT_DIRECTORY SEED EPISODE_COUNT
An episode has a main fault, a fault of another agent and one of a follower, and then 14 s without any.
"""

import argparse
import contextlib
import itertools
import pickle
import random
import shutil
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from entries import REMOVAL_PERCENT, REMOVAL_WINDOW_S, Fault, Record
from faults import Faults
from followers import Follower
from harness import REQUEST_ERRORS, Node, make_upsert, wait_until
from hosts import Cluster, Host
from observer import Observer, Watcher
from orchestrator import Orchestrator
from workloads import start_thread

MAIN_FAULTS = ["lose_disk_with_late_holder", "cut_host", "lose_disk", "lose_disk_in_isolation", "reboot_in_cut"]
BACKGROUND_FAULTS = ["restart_agent", "pause_agent", "crash_repeatedly", "reboot_host", "fail_disk", "lose_packets"]
# The most peers that a fault cuts off with its target.
COMPANION_COUNTS = {"lose_disk_with_late_holder": 1, "cut_host": 2, "reboot_in_cut": 2}


def write_load(node: Node) -> None:
    """Write up to 1,000 changes a second, which no check concerns."""
    for step in itertools.count():
        time.sleep(0.05)
        changes = [
            make_upsert(f"load-{(step * 50 + index) % 5000}", "load", weight=1 + step % 999) for index in range(50)
        ]
        with contextlib.suppress(*REQUEST_ERRORS):
            node.send_request("POST", "/v1/transactions", {"changes": changes})


class Run:
    def __init__(self, seed: int) -> None:
        self.record, self.generator, self.cluster = Record(), random.Random(seed), Cluster(6)
        self.hosts: list[Host] = self.cluster.hosts
        self.followers: list[Follower] = []

    def fork_generator(self) -> random.Random:
        return random.Random(self.generator.random())

    def choose_upstreams(self) -> list[Node]:
        return [host.node for host in self.generator.sample(self.hosts, 3)]

    def start_fleet(self) -> None:
        limit = f"--max-route-removal={REMOVAL_PERCENT}%/{REMOVAL_WINDOW_S}s"
        for host in self.hosts:
            host.node.extra_arguments += [limit, "--history-disk-mib=8"]
            host.start(bootstrap=host is self.hosts[0])
            host.wait_for_writes()
        load_node = self.cluster.fleet.add_node("load", "nrt")
        load_node.start()
        self.cluster.fleet.wait_for_all(lambda node: len(node.get_json("/v1/members")["members"]) == 7, 60, "the join")
        self.followers = [Follower(self.cluster.fleet, index, self.choose_upstreams()) for index in range(2)]
        start_thread(write_load, load_node)

    def start_clients(self) -> None:
        for orchestrator in [Orchestrator(self.record, host, self.fork_generator()) for host in self.hosts]:
            start_thread(orchestrator.run_writer)
            start_thread(orchestrator.run_waiter)
        for index, host in enumerate(self.hosts):
            app = "shop" if index % 3 else None
            start_thread(Watcher(self.record, host.node, app, self.fork_generator()).run_watcher)
        for node in [*(host.node for host in self.hosts), *self.followers]:
            start_thread(Observer(self.record, node, self.fork_generator()).run_reader, node in self.followers)

    def begin_fault(self, kind: str, names: list[str]) -> Fault:
        self.record.faults.append(fault := Fault(kind, names, time.monotonic()))
        return fault

    def inject_agent_fault(self, kind: str, host: Host, peers: list[Host], generator: random.Random) -> None:
        fault = self.begin_fault(kind, [it.name for it in [host, *peers[: COMPANION_COUNTS.get(kind, 0)]]])
        getattr(Faults(SimpleNamespace(cluster=self.cluster), generator, host, peers), kind)()
        fault.end = time.monotonic()

    def inject_follower_fault(self) -> None:
        follower = self.generator.choice(self.followers)
        fault = self.begin_fault(self.generator.choice(["restart_follower", "pause_follower"]), [follower.name])
        if fault.kind == "pause_follower":
            follower.pause()
            time.sleep(6)
            follower.resume()
        else:
            follower.kill()
            follower.launch(self.choose_upstreams())
        fault.end = time.monotonic()

    def back_up_disks(self) -> bool:
        self.cluster.back_up_disks()
        return True

    def run_episodes(self, episode_count: int) -> None:
        """Take the faults in a random order without repetition, so that 6 episodes have all of them."""
        self.start_fleet()
        self.start_clients()
        time.sleep(5)
        orders = [itertools.cycle(self.generator.sample(it, len(it))) for it in (MAIN_FAULTS, BACKGROUND_FAULTS)]
        for kinds in itertools.islice(zip(*orders, strict=True), episode_count):
            # A copy fails if the agent replaces a file meanwhile.
            wait_until(self.back_up_disks, 10, "a backup")
            hosts = self.generator.sample(self.hosts, len(self.hosts))
            with ThreadPoolExecutor() as executor:
                results = []
                for kind, host in zip(kinds, hosts, strict=False):
                    results.append(
                        executor.submit(self.inject_agent_fault, kind, host, hosts[2:], self.fork_generator())
                    )
                    time.sleep(3 * self.generator.random())
                self.inject_follower_fault()
                for result in results:
                    result.result()
            time.sleep(14)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("episode_count", type=int)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    run = Run(options.seed)
    try:
        run.run_episodes(options.episode_count)
    except Exception:
        run.record.errors.append(traceback.format_exc())
    for node in [*run.cluster.fleet.nodes, *run.followers]:
        node.kill()
        if node.log_path.exists():
            shutil.copy(node.log_path, options.output_directory)
    # No client adds an entry once its request has failed.
    time.sleep(1)
    (options.output_directory / "record.pickle").write_bytes(pickle.dumps(run.record))
    notes = [f"{note['time']:.1f} {note['text']}\n" for note in run.cluster.record["notes"]]
    (options.output_directory / "faults.txt").write_text("".join(notes))
    shutil.rmtree(run.cluster.fleet.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
