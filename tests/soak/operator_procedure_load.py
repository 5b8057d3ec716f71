"""Runs random, overlapping operator procedures under write load, and checks what the clients saw.

Usage: operator_procedure_load.py SEED [DURATION_S [NODE_COUNT [MAX_MUTES_PER_OWNER]]]
Procedures: mute, drain, key rotation, backup, restore, empty disk, restart, reboot, member removal, cut, pause.
Checks: no listing shows a version going backward; after each round every agent lists exactly the acknowledged rows of
each owner that it has not muted, routable as the acknowledged drains and reboots imply.
"""

import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from harness import REQUEST_ERRORS, ZROUTE, Fleet, make_upsert, report_result, wait_until

seed = int(sys.argv[1])
duration_s = float(sys.argv[2]) if len(sys.argv) > 2 else 300
node_count = int(sys.argv[3]) if len(sys.argv) > 3 else 8
max_mute_count = int(sys.argv[4]) if len(sys.argv) > 4 else 4
generator = random.Random(seed)
start_time = time.monotonic()
violations, counts = [], {"writes": 0, "listings": 0, "procedures": 0, "rounds": 0}
is_finished = threading.Event()


def log_event(text):
    print(f"{time.monotonic() - start_time:7.2f} {text}")


class Owner:
    def __init__(self, node):
        self.node, self.rows, self.rebooted_ids, self.muted_names = node, {}, set(), set()
        self.is_drained, self.pending_change, self.backups = False, None, []
        self.lock, self.generator, self.sequence = threading.RLock(), random.Random(f"{seed}{node.name}"), 0

    def commit_pending_change(self):
        change = self.pending_change
        if change:
            try:
                if self.node.send_request("POST", "/v1/transactions", {"changes": [change]}, 20)[0] != 200:
                    return False
            except REQUEST_ERRORS:
                return False
            self.rows.pop(change["id"], None)
            self.rebooted_ids.discard(change["id"])
            if change["op"] == "upsert":
                self.rows[change["id"]] = (change["state"], change["metadata"]["sequence"])
            self.pending_change = None
            counts["writes"] += 1
        return True

    def write_rows(self):
        while not is_finished.wait(0.08):
            with self.lock:
                if not self.pending_change:
                    self.sequence += 1
                    row_id = f"i{self.generator.randrange(150)}"
                    state = self.generator.choice(["running", "running", "stopped", None])
                    self.pending_change = (
                        make_upsert(row_id, "web", state, metadata={"sequence": str(self.sequence)})
                        if state
                        else {"op": "delete", "id": row_id}
                    )
                self.commit_pending_change()

    def check_listings(self):
        versions = {}
        while not is_finished.wait(0.3):
            try:
                rows = self.node.get_rows() or {}
            except (*REQUEST_ERRORS, ValueError):
                continue
            counts["listings"] += 1
            for key, row in rows.items():
                if row["version"] < versions.get(key, 0):
                    violations.append(f"{self.node.name} lists {key} at {row['version']} after {versions[key]}")
                    log_event(violations[-1])
                versions[key] = row["version"]


def find_difference(owners):
    for observer in owners:
        rows = observer.node.get_rows()
        if rows is None:
            return f"{observer.node.name} gives no listing"
        for owner in owners:
            name = owner.node.name
            expected = (
                {}
                if name in observer.muted_names
                else {
                    row_id: (*row, row[0] == "running" and not owner.is_drained and row_id not in owner.rebooted_ids)
                    for row_id, row in owner.rows.items()
                }
            )
            actual = {
                key[1]: (row["state"], row["metadata"]["sequence"], row["routable"])
                for key, row in rows.items()
                if key[0] == name
            }
            if actual != expected:
                ids = [row_id for row_id in {*actual, *expected} if actual.get(row_id) != expected.get(row_id)]
                return (
                    f"{observer.node.name} differs in {len(ids)} rows of {name}: "
                    f"{ids[0]} is {actual.get(ids[0])}, expected {expected.get(ids[0])}"
                )
    return None


def check_convergence(owners):
    for owner in owners:
        wait_until(owner.commit_pending_change, 60, f"write on {owner.node.name}")
    try:
        elapsed_s = wait_until(lambda: not find_difference(owners) or time.sleep(0.3), 45)
        log_event(f"converged in {elapsed_s:.1f} s")
    except TimeoutError:
        violations.append(find_difference(owners))
        for owner in owners:
            print(owner.node.run_cli("members").stdout, owner.muted_names)


def run_command(node, *arguments):
    wait_until(lambda: node.run_cli(*arguments).returncode == 0, 60, f"{arguments} on {node.name}")


with Fleet(node_count, regions=("nrt", "syd")) as fleet:
    owners = [Owner(node) for node in fleet.nodes]
    keys = [fleet.key_file.read_text()]
    rotation_step = 0
    for owner in owners:
        for target in (owner.write_rows, owner.check_listings):
            threading.Thread(target=target, daemon=True).start()
    while time.monotonic() - start_time < duration_s and not violations:
        has_rotated = False
        for _ in range(generator.randint(2, 6)):
            owner, other = generator.sample(owners, 2)
            node = owner.node
            procedure = generator.choice(
                [
                    "mute",
                    "mute",
                    "unmute",
                    "unmute",
                    "drain",
                    "drain",
                    "backup",
                    "backup",
                    "rotate",
                    "restart",
                    "reboot",
                    "remove",
                    "cut",
                    "pause",
                ]
            )
            log_event(f"{procedure} {node.name} (other: {other.node.name})")
            counts["procedures"] += 1
            if procedure == "mute":
                for observer in generator.sample(owners, 3):
                    if observer is not owner and sum(node.name in peer.muted_names for peer in owners) < max_mute_count:
                        run_command(observer.node, "mute", node.name)
                        observer.muted_names.add(node.name)
                        log_event(f"  on {observer.node.name}")
            elif procedure == "unmute":
                for observer in generator.sample(owners, 4):
                    while observer.muted_names:
                        run_command(observer.node, "unmute", observer.muted_names.pop())
            elif procedure == "drain":
                owner.is_drained = not owner.is_drained
                run_command(node, "drain" if owner.is_drained else "undrain")
            elif procedure == "backup":
                owner.backups.append(fleet.directory / f"backup-{counts['procedures']}")
                subprocess.run(["cp", "-a", node.data_directory, owner.backups[-1]])
            elif procedure == "rotate" and not has_rotated:
                new_key = subprocess.check_output([ZROUTE, "keygen"], text=True)
                keys = [[*keys, new_key], keys[::-1], keys[:1]][rotation_step % 3]
                rotation_step, has_rotated = rotation_step + 1, True
                staged_file = fleet.directory / "staged.key"
                staged_file.touch(mode=0o600)
                staged_file.write_text("".join(keys))
                staged_file.rename(fleet.key_file)
            elif procedure == "restart":
                node.kill(generator.choice([signal.SIGKILL, signal.SIGTERM]))
                node.start()
            elif procedure == "reboot":
                with owner.lock:
                    wait_until(owner.commit_pending_change, 60)
                    node.simulate_reboot()
                    owner.rebooted_ids = set(owner.rows)
                node.start()
            elif procedure == "remove":
                node.kill()
                time.sleep(9.5)
                log_event(f"  exit status {other.node.run_cli('member', 'remove', node.name).returncode}")
                time.sleep(generator.choice([0, 0.1, 2]))
                node.start()
            elif procedure == "cut":
                side = generator.sample(fleet.nodes, generator.randint(1, node_count // 2))
                log_event(f"  side {[member.name for member in side]}")
                fleet.heal_network()
                fleet.cut_network(side)
                time.sleep(generator.choice([0, 3, 9]))
            elif procedure == "pause":
                node.pause()
                time.sleep(generator.choice([1, 6]))
                node.resume()
            time.sleep(generator.random())
            if procedure == "cut":
                threading.Timer(15, fleet.heal_network).start()
        fleet.heal_network()
        time.sleep(2.5 * has_rotated)
        for owner in owners:
            owner.lock.acquire()
        check_convergence(owners)
        owner = generator.choice(owners)
        if not violations and generator.random() < 0.7:
            node, backup = owner.node, generator.choice([None, *owner.backups, *owner.backups])
            table_fault = generator.choice(["none", "delete", "reboot"])
            log_event(f"restore {node.name} from {backup and backup.name}, table fault: {table_fault}")
            node.kill()
            if table_fault == "reboot":
                node.simulate_reboot()
                owner.rebooted_ids = set(owner.rows)
            elif table_fault == "delete":
                node.table_path.unlink(missing_ok=True)
            shutil.rmtree(node.data_directory)
            if backup:
                shutil.copytree(backup, node.data_directory)
            node.start()
            wait_until(node.is_ready, 60, "ready after the restore")
        for owner in owners:
            owner.lock.release()
        counts["rounds"] += 1
    is_finished.set()
report_result(bool(violations), f"seed {seed}: {counts}; {len(violations)} violations {violations[:3]}")
