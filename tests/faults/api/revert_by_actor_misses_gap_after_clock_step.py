"""After a forward step of the wall clock, a revert by actor succeeds although a recent gap hides that actor's changes.

Promise: docs/api.md (History and revert): with `before_actor`, a gap gives 409 unless it is older than `since_seconds`.
Trigger: a release deletes a row. Its server loses its disk, recovers with its clock a day behind, and restarts with
the right time. The operator then reverts the release, which is under ten minutes old.
Expected: 409 `history_too_short`.
Got: 200 without a change, so the row stays deleted.
--control leaves the clock alone.
"""

# case: fixed K902

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, restart_node

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-0", "web"), make_upsert("web-1", "web")])
    owner.run_cli("delete", "web-0", "--actor", "release", check=True)
    fleet.wait_for_equal_digests(30)
    replace_disk(owner, None)
    owner.command_prefix = make_clock_prefix(0 if IS_CONTROL else -86400)
    restart_node(owner)
    owner.commit_changes([make_upsert("web-2", "web")])
    history_path = owner.data_directory / "history.log"
    wait_until(lambda: b"web-2" in history_path.read_bytes(), 30, "the history with its gap is on disk")
    owner.command_prefix = []
    restart_node(owner)
    status, body = owner.send_request("POST", "/v1/revert", {"before_actor": "release", "since_seconds": 600})
    report_result(status == 200, f"the revert returns {status}: {body[:200]!r}")
