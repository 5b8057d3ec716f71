"""`zroute apply` stores most of a file above 64 MiB although one of its entries is invalid.

Promise: docs/cli.md (Files for apply): "An invalid entry is reported with its line and value, and nothing is written."
Trigger: no fault. The last of 70,001 entries is a `stopped` row with the address 0.0.0.0:8080, which the API refuses.
--control makes that row `running`, which is invalid for the same reason.
Expected: exit status 2 with the entry's line, and no row.
Got: exit status 4 without a line, and the rows of the first four transactions are routed.
"""

# case: fixed K1038

import json

from harness import IS_CONTROL, Fleet, make_upsert, report_result

VALID_ROW_COUNT = 70_000

with Fleet(1) as fleet:
    [owner] = fleet.nodes
    rows = [make_upsert(f"web-{index}", "web", metadata={"key": "x" * 900}) for index in range(VALID_ROW_COUNT)]
    rows.append(make_upsert("invalid", "web", "running" if IS_CONTROL else "stopped", address="0.0.0.0:8080"))
    file_path = fleet.directory / "rows.jsonl"
    file_path.write_text("\n".join(map(json.dumps, rows)))
    result = owner.run_cli("apply", file_path)
    row_count = owner.get_json("/v1/status")["row_count"]
    report_result(row_count > 0, f"exit status {result.returncode}, {row_count} rows: {result.stderr.splitlines()[0]}")
