"""`zroute instances 2>&1` into a closed pipe panics if the listing lacks an owner.

Promise: CHANGELOG.md ("A closed pipe changes no exit status"); the exit statuses of docs/cli.md.
Trigger: an owner is muted, and standard output and standard error are a pipe without a reader.
Expected: the exit status of a run with a reader. Got: 101.
--control mutes nobody.
"""

# case: fixed K402

import os
import subprocess

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result
from inspection import run_checked

with Fleet(2) as fleet:
    observer, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    if not IS_CONTROL:
        run_checked(observer, "mute", owner.name)
    expected_status = observer.run_cli("instances").returncode
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    arguments = [ZROUTE, "instances", "--api-addr", f"{observer.ip}:{API_PORT}"]
    status = subprocess.run(arguments, stdout=write_descriptor, stderr=write_descriptor).returncode
report_result(status != expected_status, f"exit status {status}, and {expected_status} with a reader")
