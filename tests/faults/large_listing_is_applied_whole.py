"""`apply` of a file above 64 MiB writes every row or, for an invalid file, none, and reports a refusal halfway.

Promise: docs/cli.md, "Files for apply".
Trigger: 70,000 rows with 1,000 bytes of metadata replace one other row: with an invalid last line, on an agent whose
write rate admits only the first transaction, and then again.
Expected: exit status 2 and no change; exit status 4 and no delete; exit status 0 and exactly the file's rows.
"""

import json

from harness import Fleet, make_upsert, report_result
from known_support import restart_node

ROW_COUNT = 70_000
text = "".join(
    json.dumps(make_upsert(f"web-{index}", "web", metadata={"note": "x" * 1000})) + "\n" for index in range(ROW_COUNT)
)

fleet = Fleet(1)
node = fleet.nodes[0]
node.extra_arguments = ["--max-changes-per-second", "1", "--max-burst-changes", "65000"]


def apply_file(content: str) -> tuple[int, str, int, bool]:
    """Return the exit status, the error, the number of rows, and whether the old row exists."""
    result = node.run_cli("apply", "--replace", "-", "--timeout", "120", input=content)
    return result.returncode, result.stderr, node.get_json("/v1/status")["row_count"], bool(node.get_rows("id=old"))


with fleet:
    node.commit_changes([make_upsert("old", "web")])
    invalid = apply_file(text + json.dumps(make_upsert("last", "web", metadata={"note": "x" * 2000})))
    refused = apply_file(text)
    node.extra_arguments = []
    assert restart_node(node, 60)
    repeated = apply_file(text)
has_held = (
    (invalid[0], *invalid[2:]) == (2, 1, True)
    and f"line {ROW_COUNT + 1}:" in invalid[1]
    and (refused[0], refused[3]) == (4, True)
    and "1 of the file's 3 transactions" in refused[1]
    and repeated == (0, "", ROW_COUNT, False)
)
report_result(not has_held, f"invalid: {str(invalid)[:200]}, refused: {refused}, repeated: {repeated}")
