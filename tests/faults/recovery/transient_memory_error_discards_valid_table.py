"""One ENOMEM while a restart maps its valid table discards that table, which loses a row and undoes a stop.

Promises: G3 (a restarted agent remembers every row and every stop), P1 (the owner recovers what its peers hold), P6.
Trigger: of two servers, the owner is down and restores a backup. The other restarts, and exactly one mmap(2) of its
table returns ENOMEM (injected by strace); --fallocate injects it into fallocate(2). --control injects nothing.
Expected: the agent tries again, or exits and keeps the table. The owner recovers its stop and its later row.
"""

# case: fixed K280
# case: fixed K280 -- --fallocate

import signal
import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states

SYSTEM_CALL = "fallocate" if "--fallocate" in sys.argv else "mmap"

with Fleet(2) as fleet:
    holder, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    time.sleep(3)
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_equal_digests(10)
    replace_disk(owner, backup)
    holder.kill(signal.SIGTERM)
    if not IS_CONTROL:
        options = f"-P {holder.table_path} -e trace={SYSTEM_CALL} -e inject={SYSTEM_CALL}:error=ENOMEM:when=1"
        holder.command_prefix = f"strace -D -o /dev/null {options}".split()
    holder.start()
    time.sleep(2)
    if not holder.is_running():
        holder.command_prefix = []
        holder.start()
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40)
    fleet.wait_for_equal_digests(20)
    states, routes = get_states(holder, "web"), [node.get_route_ids("web") for node in fleet.nodes]
report_result(states != {"web-1": "stopped", "web-2": "running"}, f"states: {states}; fresh routes: {routes}")
