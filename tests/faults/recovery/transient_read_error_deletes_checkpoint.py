"""One failed read of an intact checkpoint makes the agent delete it, which loses a row and undoes a stop.

Promises: P1 (an owner recovers what its peers hold, also after their reboots), P6; docs/storage.md, "Damage" (a file
that cannot be read may be intact, so nothing is changed).
Trigger: the owner returns from a backup without its table, and its peer reboots. On the peer exactly one read(2) of the
checkpoint returns EIO (injected by strace). With --open, its openat(2) returns EMFILE instead. The peer then reboots
again without any fault, before the owner starts.
Expected: web-1 stays stopped, and web-2 is recovered.
--control injects nothing.
"""

# case: fixed K1001
# case: fixed K1001 -- --open

import sys
import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from polling import is_true_within

INJECTION = "openat:error=EMFILE" if "--open" in sys.argv else "read:error=EIO"

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    back_up_disk(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-2"], 10)
    time.sleep(4)
    lose_disk_and_table(owner, restores_backup=True)
    peer.simulate_reboot()
    (checkpoint_path,) = peer.data_directory.glob("checkpoint.*")
    trace_path, log_size = fleet.directory / "trace", peer.log_path.stat().st_size
    if not IS_CONTROL:
        options = f"-P {checkpoint_path} -e trace={INJECTION.split(':')[0]} -e inject={INJECTION}:when=1"
        peer.command_prefix += f"strace -D -f -o {trace_path} {options}".split()
    peer.start()
    is_deleted = is_true_within(lambda: not checkpoint_path.exists(), 30)
    assert IS_CONTROL or "INJECTED" in trace_path.read_text(), "no call has failed"
    log_lines = [line for line in peer.log_path.read_text()[log_size:].splitlines() if "checkpoint" in line]
    peer.simulate_reboot()
    peer.start()
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 60)
    time.sleep(3)
    fleet.wait_for_equal_digests(20)
    states, routes = get_states(owner, "web"), [node.get_route_ids("web") for node in fleet.nodes]
    report_result(
        states != {"web-1": "stopped", "web-2": "running"},
        f"states: {states}; fresh routes: {routes}; the file is replaced: {is_deleted}; log: {log_lines}",
    )
