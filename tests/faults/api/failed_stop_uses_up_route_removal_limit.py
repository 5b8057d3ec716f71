"""A stop that has failed on a full disk counts toward max-route-removal, so its repetition is refused.

Promises: docs/configuration.md (`max-route-removal` refuses a write only if it exceeds the share, with the others of
that time); docs/api.md ("Repeating a write is safe"); docs/runbook.md (Full or stalled disk: "writes resume by themselves").
Trigger: with 30%/60s, a stop of 25 of 100 instances gets 507. Space is freed, and the client repeats the stop.
--control sends no stop while the disk is full.
Expected: 200, since no route has ended in the window.
Got: 409 `route_removal` ("allows only 5 more") for 60 s, while all 100 instances stay routed.
"""

# case: fixed K1037

import os
import time

from disks import fill_file_system, mount_tmpfs, release_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result

ROW_COUNT, STOP_COUNT = 100, 25

fleet = Fleet(2, extra_arguments=["--max-route-removal=30%/60s"])
owner, observer = fleet.nodes
mount_tmpfs(owner.data_directory, "64m")
with fleet:
    # The metadata does not compress, so the stop needs a new block of the log.
    owner.commit_changes(
        [make_upsert(f"web-{index}", "web", metadata={"key": os.urandom(300).hex()}) for index in range(ROW_COUNT)]
    )
    stop_body = {"ids": [f"web-{index}" for index in range(STOP_COUNT)]}
    fill_file_system(owner.data_directory)
    if not IS_CONTROL:
        status, body = owner.send_request("POST", "/v1/stop", stop_body)
        assert status == 507, f"the stop on the full disk returned {status}: {body!r}"
    release_file_system(owner.data_directory)
    time.sleep(5)
    status, body = owner.send_request("POST", "/v1/stop", stop_body)
    time.sleep(1)
    route_count = observer.get_json("/v1/apps/web/explain?limit=1")["routable_count"]
    report_result(
        status == 409, f"the stop returned {status} {body.decode()}; {observer.name} has {route_count} routes"
    )
