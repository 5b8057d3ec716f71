"""An owner's own listing cannot be applied again above 64 MiB, although an owner may hold 300 MiB.

Promises: docs/cli.md (the output of `instances --node NODE --json` can be applied again), docs/runbook.md, which need
`apply --replace`.
Trigger: 70,000 rows with 1,000 bytes of metadata. --control uses 30,000.
Expected: exit status 0. Got: exit status 2, and a replacement cannot be split.
"""

# case: fixed K82

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

with Fleet(1) as fleet:
    node = fleet.nodes[0]
    for batch in range(3 if IS_CONTROL else 7):
        node.commit_changes(
            [make_upsert(f"web-{batch}-{index}", "web", metadata={"note": "x" * 1000}) for index in range(10_000)]
        )
    result = node.run_cli(
        "apply", "--replace", "-", input=run_checked(node, "instances", "--node", node.name, "--json")
    )
report_result(result.returncode != 0, f"exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
