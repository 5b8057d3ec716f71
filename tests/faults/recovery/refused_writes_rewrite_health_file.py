"""Each refused write rewrites and syncs all of health.json, up to 10 times a second, even if it has renewed no lease.

Promises: P5 and docs/api.md (a 4xx changes nothing); docs/health.md (renewals use neither the network nor the disk).
Trigger: 60,000 rows have a lease of one hour, and the agent restarts. For 10 s a client repeats a stop of an unknown id,
which gets 400.
--control sends no request.
Expected: only the periodic saves, of which there are at most 3.
"""

# case: fixed K421

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import try_restart_node

with Fleet(2) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes([make_upsert(f"web-{index}", "web", ttl_seconds=3600) for index in range(60_000)])
    assert try_restart_node(owner)
    time.sleep(20)
    health_path, saved_times_ns, end_time = owner.data_directory / "health.json", set(), time.monotonic() + 10
    while time.monotonic() < end_time:
        if not IS_CONTROL:
            assert owner.send_request("POST", "/v1/stop", {"ids": ["unknown"]})[0] == 400
        saved_times_ns.add(health_path.stat().st_mtime_ns)
        time.sleep(0.03)
    save_count, byte_count = len(saved_times_ns) - 1, health_path.stat().st_size
report_result(save_count > 10, f"{save_count} saves of {byte_count} bytes in 10 s")
