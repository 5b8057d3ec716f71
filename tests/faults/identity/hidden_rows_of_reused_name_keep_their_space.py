"""The hidden rows of a removed server keep their space once its name is reused, so an empty fleet gets 507.

Promise: docs/runbook.md (Dead server): a removal "frees their space after `retention`, or as soon as the table lacks
space. A new server with that name and an empty disk starts without those rows".
Trigger: a server with 900 rows dies and is removed, in a fleet with `max-table-rows` of 1,000. A new server takes its
name, and does not yet replace its rows. --control gives the new server another name.
Expected: another server's write of 500 rows succeeds, at the latest when it is repeated.
Got: 507 "the rows of the fleet to 1400" on every attempt, while `zroute status` and `zroute members` count 0 rows.
Cause: crates/zroute-proto/src/node/membership.rs:137 purges for a shortage only while the name is dead. The successor
deletes hidden rows only after `retention` (writer/identity.rs:252), by a timer that each of its restarts resets.
"""

# case: fixed K1148

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import is_dead, run_checked
from lifecycle import move_to_new_host, start_nodes
from polling import is_true_within

with Fleet(3, extra_arguments=["--max-table-rows", "1000"]) as fleet:
    writer, _, replaced = fleet.nodes
    replaced.commit_changes([make_upsert(f"old-{index}", "web") for index in range(900)])
    run_checked(replaced, "wait")
    replace_disk(replaced, None)
    fleet.wait_for_all(lambda node: is_dead(node, replaced), 30, "the server is dead")
    run_checked(writer, "member", "remove", replaced.name)
    move_to_new_host(replaced, "other" if IS_CONTROL else replaced.name)
    start_nodes(replaced)
    row_count = writer.get_json("/v1/status")["row_count"]
    body = {"changes": [make_upsert(f"new-{index}", "web") for index in range(500)]}
    is_accepted = is_true_within(lambda: writer.send_request("POST", "/v1/transactions", body)[0] == 200, 15)
    response = writer.send_request("POST", "/v1/transactions", body)
    report_result(not is_accepted, f"the fleet had {row_count} rows, and the last write got {response}")
