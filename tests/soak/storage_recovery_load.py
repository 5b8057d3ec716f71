"""Random sequences around one disk loss of an owner, with a checker. Usage: storage_recovery_load.py FIRST_SEED SECONDS

In each episode n2 holds every acknowledged write before the loss, and n1 may lag. The owner may then write, restart and
suffer disk faults before it reaches n2. The documented limits (two losses, a lost table with the clock behind) are
avoided. After the heal every node must list the last acknowledged write of each id, and route exactly those of the
current boot (CHANGELOG.md, P1, crates/zroute-proto/README.md, docs/guarantees.md).
"""

import random
import shutil
import socket
import sys
import threading
import time

from disks import fill_file_system, mount_tmpfs, release_file_system, replace_directory
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, wait_for_writes


def toggle_listener():
    while True:
        with socket.create_server(("127.0.0.2", 8080), backlog=4096):
            time.sleep(3)
        time.sleep(1.5)


class Episode:
    def __init__(self, seed):
        self.random, self.events, self.start_time = random.Random(seed), [], time.monotonic()
        self.fleet = Fleet(3, regions=self.random.choice([("nrt",), ("nrt", "syd", "iad")]))
        self.owner, self.lagger, self.holder = self.fleet.nodes
        self.disk = mount_tmpfs(self.fleet.directory / "disk", "16m")
        self.owner.data_directory = self.disk / "data"
        self.candidates, self.drain_candidates, self.boot, self.sequence = {}, [False], 0, 0
        self.boot_prefix, self.clock_offset_s, self.backups, self.is_disk_full = [], 0, [], False
        self.has_clock_steps, self.has_health = self.random.random() < 0.6, self.random.random() < 0.6
        self.id_count = self.random.choice([12, 12, 3000])

    def log_event(self, *values):
        self.events.append(f"{time.monotonic() - self.start_time:6.2f} " + " ".join(map(str, values)))

    def submit_write(self):
        rng = self.random
        self.sequence += 1
        kind = rng.choices(["changes", "replace", "drain"], [14, 1, 2])[0]
        if kind == "drain":
            is_drained = rng.random() < 0.4
            status, _ = self.owner.send_request("PUT" if is_drained else "DELETE", "/v1/drain")
            self.drain_candidates = [is_drained] + (self.drain_candidates if status != 200 else [])
            return self.log_event("drain", is_drained, status)
        changes, values = [], {}
        for index in rng.sample(range(self.id_count), rng.randrange(1, self.id_count // 3)):
            instance_id = f"i{index}"
            if kind == "changes" and rng.random() < 0.25:
                changes.append({"op": "delete", "id": instance_id})
                values[instance_id] = None
                continue
            health = (
                rng.choice([{}, {"ttl_seconds": rng.randrange(1, 4)}, {"check": {"type": "tcp"}}])
                if self.has_health and index < 40
                else {}
            )
            changes.append(
                make_upsert(
                    instance_id, "web", rng.choice(["running"] * 3 + ["stopped"]), weight=self.sequence, **health
                )
            )
            values[instance_id] = (self.sequence, changes[-1]["state"], self.boot, "".join(health))
        if kind == "replace":
            values = {**dict.fromkeys(self.candidates), **values}
            status, body = self.owner.send_request(
                "PUT",
                "/v1/instances",
                {"instances": [{key: value for key, value in change.items() if key != "op"} for change in changes]},
            )
        else:
            status, body = self.owner.send_request("POST", "/v1/transactions", {"changes": changes})
        assert status in (200, 507), body
        for instance_id, value in values.items():
            self.candidates[instance_id] = [value] + (self.candidates.get(instance_id, [None]) if status != 200 else [])
        self.log_event(kind, self.sequence, values if len(values) < 15 else len(values), status, body[:40])

    def start_owner(self, should_wait=True):
        if self.has_clock_steps and self.random.random() < 0.5:
            self.clock_offset_s = self.random.choice([0, -100, 100, -400, 400, 86400, -86400])
        self.owner.command_prefix = self.boot_prefix + make_clock_prefix(self.clock_offset_s)
        self.owner.start()
        self.log_event("start, clock", self.clock_offset_s)
        if should_wait:
            wait_for_writes(self.owner, 60)

    def stop_owner(self, kind):
        self.log_event(kind)
        self.owner.kill()
        if kind == "reboot":
            self.owner.simulate_reboot()
            self.boot_prefix, self.boot = self.owner.command_prefix, self.boot + 1
        elif kind == "delete table":
            self.owner.table_path.unlink(missing_ok=True)

    def set_disk_full(self, is_full):
        self.is_disk_full = is_full
        self.log_event("disk full", is_full)
        fill_file_system(self.disk) if is_full else release_file_system(self.disk)

    def wait_for_holder(self):
        def is_current():
            is_drained = [node.get_json("/v1/members")["members"][0]["status"] for node in (self.owner, self.holder)]
            return is_drained[0] == is_drained[1] and self.owner.get_rows("node=n0") == self.holder.get_rows("node=n0")

        wait_until(is_current, 60, "n2 holds all writes")
        time.sleep(1.5)

    def run(self):
        rng, fleet, owner = self.random, self.fleet, self.owner
        step_count = rng.randrange(5, 14)
        cut_step = rng.randrange(step_count)
        for step in range(step_count):
            if step == cut_step:
                self.log_event("cut n1")
                fleet.cut_network([self.lagger])
            action = "backup" if step == 1 else rng.choices(["write", "backup", "kill", "reboot"], [10, 1, 2, 0.5])[0]
            if action == "write":
                self.submit_write()
            elif action == "backup":
                self.backups.append(fleet.directory / f"backup-{step}")
                owner.pause()
                time.sleep(0.05)
                shutil.copytree(owner.data_directory, self.backups[-1])
                owner.resume()
                self.log_event(self.backups[-1].name)
            else:
                self.stop_owner(action)
                self.start_owner()
        self.wait_for_holder()
        self.stop_owner(rng.choice(["kill", "delete table", "delete table", "reboot"]))
        loss = rng.choice(["backup", "backup", "empty", "corrupt", "truncate"])
        log_path = owner.data_directory / "rows.log"
        if loss in ("backup", "empty"):
            source = rng.choice(self.backups) if loss == "backup" else None
            replace_directory(owner.data_directory, source)
        else:
            content = bytearray(log_path.read_bytes())
            source = rng.randrange(len(content))
            content[source] ^= 1
            log_path.write_bytes(content if loss == "corrupt" else content[:source])
        self.log_event("disk loss", loss, getattr(source, "name", source))
        self.lagger.pause()
        fleet.heal_network()
        if rng.random() < 0.85:
            self.log_event("cut n2")
            fleet.cut_network([self.holder])
        self.lagger.resume()
        self.start_owner()
        for _ in range(rng.randrange(0, 9)):
            action = rng.choices(
                ["write", "kill", "sleep", "disk", "reboot", "delete table"],
                [8, 2, 2, 1] + [0 if self.has_clock_steps else 0.7] * 2,
            )[0]
            if action == "write":
                self.submit_write()
            elif action == "sleep":
                time.sleep(3)
            elif action == "disk":
                self.set_disk_full(not self.is_disk_full)
            else:
                self.stop_owner(action)
                self.start_owner()
        is_down = rng.random() < 0.3
        if is_down:
            self.stop_owner("kill")
        self.log_event("heal")
        fleet.heal_network()
        if is_down:
            self.start_owner(False)
        for _ in range(rng.choice([0, 0, 1, 3])):
            wait_until(lambda: owner.get_json("/v1/status"), 20, "the owner listens")
            time.sleep(rng.random() ** 3 * 3)
            self.stop_owner("kill")
            self.start_owner(False)
        if self.is_disk_full:
            self.set_disk_full(False)
        deadline, pass_count = time.monotonic() + 45, 0
        while time.monotonic() < deadline and pass_count < 6:
            time.sleep(0.5)
            try:
                problems = [problem for node in fleet.nodes for problem in self.find_problems(node)]
            except REQUEST_ERRORS as error:
                problems = [repr(error)]
            pass_count = 0 if problems else pass_count + 1
        return problems

    def find_problems(self, node):
        rows = node.get_rows("node=n0")
        if rows is None or not node.is_ready():
            return [f"{node.name} is not ready"]
        problems = []
        for instance_id, candidates in self.candidates.items():
            row = rows.get(("n0", instance_id))

            def matches_value(value):
                if not row or not value:
                    return not row and not value
                weight, state, boot, health = value
                may_route = state == "running" and boot == self.boot and False in self.drain_candidates
                must_route = may_route and not health and True not in self.drain_candidates
                is_state_valid = row["state"] == state or (boot != self.boot and row["state"] == "stopped")
                return row["weight"] == weight and is_state_valid and must_route <= row["routable"] <= may_route

            if not any(map(matches_value, candidates)):
                problems.append(
                    f"{node.name} {instance_id}: expected {candidates} drain {self.drain_candidates}, got "
                    f"{row and [row[key] for key in ('weight', 'state', 'routable', 'version')]}"
                )
        return problems


threading.Thread(target=toggle_listener, daemon=True).start()
seed, deadline, failed_seeds, episode_count = int(sys.argv[1]), time.monotonic() + float(sys.argv[2]), [], 0
while not episode_count or time.monotonic() < deadline:
    episode = Episode(seed)
    with episode.fleet:
        try:
            problems = episode.run()
        except (TimeoutError, AssertionError, *REQUEST_ERRORS) as error:
            problems = [f"setup: {error!r}"]
        print(f"seed {seed}: {len(problems)} problems", flush=True)
        if problems:
            failed_seeds.append(seed)
            log_lines = [
                line[11:200] for line in episode.owner.log_path.read_text().splitlines() if "member" not in line
            ]
            print("\n".join(["    " + line for line in episode.events + problems[:6] + log_lines[-14:]]), flush=True)
    seed, episode_count = seed + 1, episode_count + 1
report_result(bool(failed_seeds), f"{episode_count} episodes, failed seeds {failed_seeds}")
