"""`zroute apply` refuses a named port whose value is null.

Promise: docs/cli.md (Files for apply): `null` means absent.
Trigger: a generated file has `"ports": {"grpc": 9000, "admin": null}`.
Expected: the row has the port `grpc` alone, as a null in `metadata` or `check` is left out.
Got: exit status 2.
--control has the null in `metadata`.
"""

# case: fixed K1079

import json

from harness import IS_CONTROL, Fleet, make_upsert, report_result

row = make_upsert("web-1", "web", ports={"grpc": 9000}, metadata={})
row["metadata" if IS_CONTROL else "ports"]["admin"] = None

with Fleet(1) as fleet:
    result = fleet.nodes[0].run_cli("apply", "-", input=json.dumps(row))
    report_result(result.returncode != 0, f"exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
