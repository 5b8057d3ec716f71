"""A server cannot leave while its peers' tables are too full for another, live owner's rows.

Promise: docs/runbook.md (Retiring a server): the agent "exits with status 3 once two peers have stored" its deletes and
its removal.
Trigger: the table file systems of two of four servers are full, so they defer a write of the third. The fourth leaves.
--control omits that write.
Expected: status 0 and 3, since all three peers have stored the leave, and the deferred rows are safe on their live owner.
Got: its rows are deleted, but the command fails after 10 s and the agent exits with 1, so its supervisor starts it again.
"""

# case: fixed K1149

from disks import fill_file_system, mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, run_checked

fleet = Fleet(4, ["nrt"])
*full_peers, owner, leaver = fleet.nodes
for peer in full_peers:
    mount_table_file_system(peer, "32m")
with fleet:
    run_checked(leaver, "put", "web-1", "--app", "web", "--address", "127.0.0.2:8080", "--wait")
    for peer in full_peers:
        fill_file_system(peer.table_path.parent)
    if not IS_CONTROL:
        owner.commit_changes([make_upsert(f"job-{index}", "job") for index in range(20_000)])
        wait_until(lambda: leaver.get_json("/v1/status")["row_count"] > 20_000, 20, "the leaver has the rows")
    result = leaver.run_cli("leave")
    exit_status = leaver.process.wait(30)
    states = [get_states(peer, "web") for peer in [*full_peers, owner]]
    report_result(exit_status != 3, f"exit status {exit_status}; the peers' rows are {states}; {result.stderr.strip()}")
