"""After its log has been deleted or replaced, an agent acknowledges a repeated write, and a reboot then loses the rows.

Promises: crates/zroute/README.md (Log): "If another program deletes, replaces, truncates or overwrites the log, one write
fails and the next creates it again"; docs/api.md (Writes): the reply comes once the write is on disk; P1.
Trigger: in a fleet of one server, rows.log is deleted (--directory deletes the whole data directory). The operator sends
all rows again with `apply --replace`, which succeeds. The agent is stopped with SIGTERM, and the host reboots.
--control changes a weight in the second file.
Expected: the first attempt fails, and the acknowledged one has created the log again.
Got: the first attempt succeeds without any disk access, `zroute status` has no warning, and no row survives the reboot.
Cause: crates/zroute-proto/src/writer/plan.rs:453 answers a write that repeats committed rows without a log write, and
crates/zroute/src/agent/log_file.rs:212 checks the file only after one. Neither a timer nor the shutdown checks it.
"""

# case: fixed K1146
# case: fixed K1146 -- --directory

import json
import shutil
import signal
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import wait_for_writes


def replace_rows(node, weight):
    entry = json.dumps(make_upsert("web-1", "web", weight=weight))
    wait_until(lambda: node.run_cli("apply", "--replace", "-", input=entry).returncode == 0, 10, "the write succeeds")


with Fleet(1) as fleet:
    [owner] = fleet.nodes
    replace_rows(owner, 100)
    if "--directory" in sys.argv:
        shutil.rmtree(owner.data_directory)
    else:
        (owner.data_directory / "rows.log").unlink()
    time.sleep(3)
    replace_rows(owner, 50 if IS_CONTROL else 100)
    owner.kill(signal.SIGTERM)
    owner.simulate_reboot()
    owner.start(bootstrap=True)
    wait_for_writes(owner)
    states = get_states(owner, "web")
    report_result(states != {"web-1": "running"}, f"the rows after the reboot are {states}")
