"""In the runbook's "Bad update", an unmute takes effect before the correction arrives, so peers route to the wrong rows
again.

Promises: docs/runbook.md (mute, correct, then unmute removes a faulty writer's rows from routing), docs/quarantine.md
(after `unmute` the owner is routed once the agent has caught up). It is K37 on the procedure's other branch.
Trigger: mute on every other server, `apply --replace` of 20,000 rows over a link of 10 Mbit/s, and then `unmute`.
--control also waits for a passing `verify` before the unmute.
Expected: after the mute, no fresh answer of a peer has a wrong row.
"""

# case: fixed K37

import json
import os
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

ids = [f"web-{index}" for index in range(20_000)]
with Fleet(4) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert(row_id, "wrong-app") for row_id in ids])
    fleet.wait_for_equal_digests(30)
    for peer in peers:
        run_checked(peer, "mute", owner.name)
    time.sleep(2)

    fleet.drop_packets([owner], peers, "limit rate over 1250 kbytes/second")
    corrected_rows = [make_upsert(row_id, "web", metadata={"image": os.urandom(100).hex()}) for row_id in ids]
    run_checked(owner, "apply", "--replace", "-", input=json.dumps(corrected_rows))
    if IS_CONTROL:
        wait_until(lambda: owner.run_cli("verify").returncode == 0, 60)
    for peer in peers:
        run_checked(peer, "unmute", owner.name)
    last_wrong_times_s, start_time = {}, time.monotonic()
    while time.monotonic() < start_time + 10:
        for peer in peers:
            if peer.get_route_ids("wrong-app"):
                last_wrong_times_s[peer.name] = round(time.monotonic() - start_time, 2)
        time.sleep(0.005)
report_result(
    bool(last_wrong_times_s), f"seconds from the unmute to each peer's last fresh wrong route: {last_wrong_times_s}"
)
