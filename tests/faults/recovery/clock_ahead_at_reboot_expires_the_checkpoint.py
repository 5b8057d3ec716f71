"""A server that reboots with its clock ahead by the retention period drops the rows of its checkpoint.

Promise: P1 (after an empty disk, the owner recovers what its peers hold, also after their reboots).
Trigger: both servers lose power, and the owner its disk. The peer starts with a clock that is 4 days ahead.
Expected: the owner recovers its row.
--control starts with a clock that is 1 day ahead, which is within the retention period.
"""

# case: fixed U6

import signal

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import make_clock_prefix, start_nodes

with Fleet(2, ["nrt"]) as fleet:
    owner, holder = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: holder.get_route_ids("web"), 10, "the peer has the row")
    wait_until(lambda: any(b"web-1" in path.read_bytes() for path in holder.data_directory.glob("checkpoint.*")), 30)
    holder.kill(signal.SIGTERM)
    holder.simulate_reboot()
    replace_disk(owner, None)
    holder.command_prefix += make_clock_prefix(86400 * (1 if IS_CONTROL else 4))
    start_nodes(holder, owner)
    states = get_states(owner, "web")
    report_result(states != {"web-1": "running"}, f"the owner's rows: {states}")
