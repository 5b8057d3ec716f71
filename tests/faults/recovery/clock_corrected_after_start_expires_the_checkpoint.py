"""An agent dates its checkpoint by the clock at its start, so a correction of that clock expires all later checkpoints.

Promises: docs/guarantees.md (steps of the wall clock have no effect, unless it is wrong after a reboot) and P1.
Trigger: a peer starts with a clock that is 4 days behind, which is then corrected, as by NTP after a boot. After that, an
owner writes a row. Both lose power and the owner its disk, while all clocks are correct.
Expected: the owner recovers the row from the peer's checkpoint.
Got: each page that this process has written is expired already, so the row is lost. It needs faketime.
--control starts with a clock that is 1 day behind, which is within the retention period.
"""

# case: fixed K1005

import subprocess
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from polling import is_true_within


def make_adjustable_clock_prefix(offset_path):
    """Return a command prefix that adds the current content of offset_path to the wall clock of a process."""
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    settings = [f"FAKETIME_TIMESTAMP_FILE={offset_path}", "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    return ["env", f"LD_PRELOAD={library}", *settings, "FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1"]


fleet = Fleet(2, ["nrt"])
owner, holder = fleet.nodes
offset_path = fleet.directory / "clock-offset"
offset_path.write_text("-1d\n" if IS_CONTROL else "-4d\n")
holder.command_prefix = make_adjustable_clock_prefix(offset_path)
with fleet:
    offset_path.write_text("+0\n")
    time.sleep(3)
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: holder.get_route_ids("web"), 10, "the peer has the row")
    time.sleep(5)
    holder.simulate_reboot()
    replace_disk(owner, None)
    holder.start()
    owner.start()
    fleet.wait_for_all(Node.is_ready, 40, "both are ready")
    is_recovered = is_true_within(lambda: owner.get_rows(f"node={owner.name}"), 10)
    report_result(not is_recovered, f"the owner's rows: {list(owner.get_rows(f'node={owner.name}'))}")
