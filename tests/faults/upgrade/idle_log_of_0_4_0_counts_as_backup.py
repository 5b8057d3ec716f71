"""An untouched log that 0.4.0 has written last counts as a backup, so a start without the table unroutes all its rows.

Promise: docs/guarantees.md (Conflicts: on its own disk, a server without its table lists conflicts only until over half
of the members have answered), and docs/storage.md (only a corrupt, copied or chowned log counts as a backup).
Trigger: a server of 0.4.0 has had no write since its last start, and one of five members is dead. It is upgraded, and
its table does not survive that, as in a new container. --control writes one row before the upgrade.
Expected: its instance is routed again within seconds.
Got: all its rows are conflicts until the dead member returns or is removed, and their apps get fresh empty answers.
Cause: 0.4.0 renames each rewritten log into place, which leaves its change time after its modification time.
`DataDirectory::is_log_replaced` takes that for a copy, whichever release has written the log.
"""

# case: fixed K1283

import os
import signal
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, is_dead
from lifecycle import start_nodes
from workloads import make_bulk_upserts

NEW_PROGRAM = harness.ZROUTE
harness.ZROUTE = Path(os.environ["ZROUTE_0_4_0_BIN_DIR"]) / "zroute"

with Fleet(5) as fleet:
    owner, peer, *_, dead_peer = fleet.nodes
    # The sync of these rows takes longer than a tick of the file system's clock.
    owner.commit_changes([make_upsert("web-1", "web"), *make_bulk_upserts(3000, 100)])
    owner.kill(signal.SIGTERM)
    start_nodes(owner)
    dead_peer.kill()
    wait_until(lambda: is_dead(peer, dead_peer), 30, "the killed peer counts as dead")
    if IS_CONTROL:
        owner.commit_changes([make_upsert("job-1", "job")])
    owner.kill(signal.SIGTERM)
    log_status = (owner.data_directory / "rows.log").stat()
    assert IS_CONTROL or log_status.st_ctime_ns != log_status.st_mtime_ns, "the rename took the tick of the write"
    owner.table_path.unlink()
    harness.ZROUTE = NEW_PROGRAM
    start_nodes(owner)
    time.sleep(25)
    answers = get_answers(fleet.get_running_nodes(), "web")
    verdict = peer.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(any(answer != ["web-1"] for answer in answers.values()), f"routes: {answers}; web-1 is {verdict}")
