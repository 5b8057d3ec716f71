"""In the runbook's "Bad update", the undrain reaches peers before the correction, so they route to the wrong rows
again.

Promises: docs/runbook.md (drain, correct, then undrain removes a faulty writer's rows from routing), docs/concepts.md.
Trigger: drain, `apply --replace` of 20,000 rows over a link of 10 Mbit/s, `undrain`, `verify`, in the runbook's order.
--control also waits for a passing verify before the undrain.
Expected: once a peer has seen the drain, none of its fresh answers has a wrong row, since the owner corrected all
before the undrain.
Got: every peer gives the wrong rows as fresh routes until the correction has arrived.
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
    run_checked(owner, "drain")
    fleet.wait_for_all(lambda node: node.get_route_ids("wrong-app") == [], 20)
    time.sleep(2)

    fleet.drop_packets([owner], peers, "limit rate over 1250 kbytes/second")
    corrected_rows = [make_upsert(row_id, "web", metadata={"image": os.urandom(100).hex()}) for row_id in ids]
    run_checked(owner, "apply", "--replace", "-", input=json.dumps(corrected_rows))
    if IS_CONTROL:
        wait_until(lambda: owner.run_cli("verify").returncode == 0, 60)
    run_checked(owner, "undrain")
    last_wrong_times_s, start_time = {}, time.monotonic()
    while time.monotonic() < start_time + 8:
        for peer in peers:
            if peer.get_route_ids("wrong-app"):
                last_wrong_times_s[peer.name] = round(time.monotonic() - start_time, 2)
        time.sleep(0.005)
report_result(
    bool(last_wrong_times_s), f"seconds from the undrain to each peer's last fresh wrong route: {last_wrong_times_s}"
)
