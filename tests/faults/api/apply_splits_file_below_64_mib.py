"""`zroute apply` commits a file of under 64 MiB as several transactions, and leaves a part of it stored.

Promises: docs/cli.md (Files for apply): "Up to 64 MiB it is one transaction"; CHANGELOG.md: "Keep a file that must be
atomic below that size"; P5.
Trigger: no fault. A file of 61 MiB has 250,000 rows, which with one stored row exceed the owner's row limit.
--control shortens the metadata, so that the file has 54 MiB.
Expected: the file is refused as a whole.
Got: "4 of 5 transactions are stored", and those rows are routed.
Cause: crates/zroute/src/cli/apply.rs:93 compares the re-encoded entries with the limit. Re-encoding adds "op" and
"weight", 27 bytes for each entry.
"""

# case: fixed K1143

import json

from harness import IS_CONTROL, Fleet, make_upsert, report_result

ROW_COUNT = 250_000
METADATA_BYTES = 130 if IS_CONTROL else 160

with Fleet(1) as fleet:
    [owner] = fleet.nodes
    owner.commit_changes([make_upsert("api-1", "api")])
    fields = {"app": "web", "address": "127.0.0.2:8080", "state": "running", "metadata": {"key": "x" * METADATA_BYTES}}
    file_path = fleet.directory / "rows.jsonl"
    with open(file_path, "w") as file:
        for index in range(ROW_COUNT):
            print(json.dumps({"id": f"web-{index}", **fields}, separators=(",", ":")), file=file)
    size_mib = file_path.stat().st_size / 2**20
    assert size_mib < 64, f"the file has {size_mib:.1f} MiB"
    result = owner.run_cli("apply", "--timeout", "120", file_path)
    assert result.returncode == 4, f"exit status {result.returncode}: {result.stdout}{result.stderr}"
    row_count = owner.get_json("/v1/status")["row_count"] - 1
    report_result(row_count > 0, f"{row_count} rows of {size_mib:.1f} MiB are stored: {result.stderr.splitlines()[0]}")
