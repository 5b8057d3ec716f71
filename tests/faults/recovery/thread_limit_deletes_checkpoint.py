"""A start that cannot create a thread deletes the intact checkpoint, which loses a row and undoes a stop.

Promises: P1 (an owner recovers what its peers hold, also after their reboots), P6.
Trigger: the owner returns from a backup without its table, and its peer reboots. The peer's first starts fail on
RLIMIT_NPROC, as they would on TasksMax=, a container's PID limit or a lack of memory for a stack.
std::thread::Scope::spawn then panics, and the agent takes any panic during the read for damage of the files. The limit
rises by one for each start.
Expected: web-1 stays stopped, and web-2 is recovered.
--control sets no limit.
"""

# case: fixed K1001

import os
import shutil
import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result
from inspection import get_states
from polling import is_true_within

# RLIMIT_NPROC counts all threads of a user, so no other process may have this one.
USER_ID = 3_000_000 + int.from_bytes(os.urandom(2), "big")


def create_user_prefix(thread_limit: int) -> list[str]:
    prefix = f"setpriv --reuid={USER_ID} --regid={USER_ID} --clear-groups prlimit --nproc={thread_limit}".split()
    return [*prefix, "sh", "-c", f'shift; exec {program} "$@"', "sh"]


def reboot_peer(thread_limit: int) -> None:
    peer.simulate_reboot()
    peer.command_prefix += create_user_prefix(thread_limit)
    peer.start()


fleet = Fleet(2)
owner, peer = fleet.nodes
for path in (fleet.directory, fleet.key_file):
    os.chown(path, USER_ID, USER_ID)
# The user may lack access to the directory of the program.
program = shutil.copy(ZROUTE, fleet.directory)
peer.command_prefix = create_user_prefix(1000)
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    back_up_disk(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-2"], 10)
    time.sleep(4)
    lose_disk_and_table(owner, restores_backup=True)
    deleting_limit = None
    for thread_limit in [] if IS_CONTROL else range(1, 64):
        reboot_peer(thread_limit)
        if not is_true_within(lambda: not peer.is_running(), 3):
            break
        if not list(peer.data_directory.glob("checkpoint.*")):
            deleting_limit = thread_limit
            break
    panics = [line for line in peer.log_path.read_text().splitlines() if "spawn" in line][-1:]
    reboot_peer(1000)
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 60)
    time.sleep(3)
    fleet.wait_for_equal_digests(20)
    states, routes = get_states(owner, "web"), [node.get_route_ids("web") for node in fleet.nodes]
    report_result(
        states != {"web-1": "stopped", "web-2": "running"},
        f"states: {states}; fresh routes: {routes}; deleted at the limit {deleting_limit}; log: {panics}",
    )
