"""`apply --replace` of a file above 64 MiB stops at a quota that its result would meet, and no repetition helps.

Promise: docs/cli.md (`--replace` deletes every row that the file does not list; a file may have 250,000 entries).
Trigger: 150,000 rows are replaced by 130,000 with other ids. The deletes come last, so the owner would hold 280,000.
--control starts with 100,000 rows.
Expected: the owner has exactly the new rows, or the command changes nothing.
Got: exit status 4 twice. All old instances stay routed, beside about 90,000 of the new ones.
"""

# case: fixed K652

import json

from harness import IS_CONTROL, Fleet, make_upsert, report_result

OLD_ROW_COUNT, NEW_ROW_COUNT = 100_000 if IS_CONTROL else 150_000, 130_000

with Fleet(1) as fleet:
    [owner] = fleet.nodes
    owner.commit_changes([make_upsert(f"old-{index}", "web") for index in range(OLD_ROW_COUNT)])
    rows = json.dumps([make_upsert(f"new-{index}", "web", metadata={"m": "x" * 450}) for index in range(NEW_ROW_COUNT)])
    assert len(rows) > 70 << 20
    results = [owner.run_cli("apply", "--replace", "-", input=rows) for _ in range(2)]
    has_old_row, has_new_row = (bool(owner.get_rows(f"id={prefix}-0")) for prefix in ("old", "new"))
    row_count = owner.get_json("/v1/status")["row_count"]
report_result(
    has_old_row and has_new_row,
    f"exit statuses {[result.returncode for result in results]}, {row_count} rows. {results[-1].stderr.strip()}",
)
