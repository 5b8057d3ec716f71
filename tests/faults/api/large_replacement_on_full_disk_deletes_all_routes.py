"""A large `zroute apply --replace` that gets `disk_full` deletes the running instances, and stores no replacement.

Promises: docs/runbook.md (Full or stalled disk): such a server's writes only fail; docs/cli.md (Files for apply): "an
error says how many are stored", where the stored transaction is no part of the file.
Trigger: the owner of ten running instances has 4 MiB of free disk space. A file of 70 MiB replaces them with other ids.
--control uses a file of 50 MiB.
Expected: the command fails, and the app keeps its routes, since none of the new rows is stored.
Got: "1 of 6 transactions are stored". That one has only the deletes, so every server gives a fresh empty answer.
Cause: crates/zroute/src/cli/apply.rs:150 moves the deletes to the front after any 507. That is meant for `over_quota`,
but `disk_full` and `disk_error` have the same status. Nothing checks that the file would fit after the deletes.
"""

# case: fixed K1142

import base64
import json
import os

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked

ROW_COUNT = 50_000 if IS_CONTROL else 70_000

fleet = Fleet(2)
owner, peer = fleet.nodes
mount_tmpfs(owner.data_directory, "32m")
with fleet:
    owner.commit_changes([make_upsert(f"old-{index}", "web") for index in range(10)])
    run_checked(owner, "wait")
    file_path = fleet.directory / "rows.jsonl"
    with open(file_path, "w") as file:
        for index in range(ROW_COUNT):
            metadata = {"key": base64.b64encode(os.urandom(690)).decode()}
            print(json.dumps(make_upsert(f"new-{index}", "web", metadata=metadata)), file=file)
    fill_file_system(owner.data_directory, 4 << 20)
    result = owner.run_cli("apply", "--replace", "--timeout", "120", file_path)
    assert result.returncode == 4, f"exit status {result.returncode}: {result.stdout}{result.stderr}"
    run_checked(owner, "wait")
    answers = get_answers(fleet.nodes, "web")
    report_result([] in answers.values(), f"the answers are {answers} after: {result.stderr.splitlines()[0]}")
