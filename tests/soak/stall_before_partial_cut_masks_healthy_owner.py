"""One short stall before a partial cut delays the relay by 1.5 s, so a stop is overdue and its healthy owner is masked.

Promises: BRIEF-14, MEM-2 (a pause of under 4 s changes no route), PROP-1 (3.5 s if relays fail), and the fix of U19.
Trigger: the owner is paused for STALL_S. 0.3 s later it loses its paths to two regions, and keeps that to a third,
which reaches all. It then stops an instance of another app.
Expected: the stop arrives within 3.5 s, and every lookup of the unchanged app `web` stays fresh.
Observed: the owner's last hello has reported the stall, so its links work for 3 s of silence instead of 1.5 s. The
deadline of the stop has not moved. The observers mask the owner, and `web` gets 503.
--control leaves out the pause.
"""

# case: open soak K1292

import time

from delayed_network import DelayedNetwork
from harness import IS_CONTROL, Fleet, make_upsert, report_result

STALL_S, ROUND_COUNT, RTT_MS, MAX_DELAY_S = 0.6, 3, 160, 3.5
REGIONS = ["nrt", "syd", "iad", "fra"]

network, fleet = DelayedNetwork(), Fleet(len(REGIONS), REGIONS)
network.set_region_rtts(fleet.nodes, {(near, far): RTT_MS for near in REGIONS for far in REGIONS if near != far})
with fleet:
    owner, relay, *observers = fleet.nodes
    jobs = [make_upsert(f"job-{index}", "job") for index in range(ROUND_COUNT)]
    owner.commit_changes([make_upsert("web-1", "web"), *jobs])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "web-1 is routed")
    delays_s, stale_intervals_s = [], []
    for job in jobs:
        time.sleep(6)
        if not IS_CONTROL:
            owner.pause()
            time.sleep(STALL_S)
            owner.resume()
        time.sleep(0.3)
        fleet.cut_network([owner], observers)
        assert owner.send_request("POST", "/v1/stop", {"ids": [job["id"]]})[0] == 200
        start, delay_s, stale_times_s = time.monotonic(), 0.0, []
        while (elapsed_s := round(time.monotonic() - start, 1)) < 7:
            for node in observers:
                if node.get_route_ids("web") != ["web-1"]:
                    stale_times_s.append(elapsed_s)
                if (route_ids := node.get_route_ids("job")) is None or job["id"] in route_ids:
                    delay_s = elapsed_s
            time.sleep(0.05)
        fleet.heal_network()
        delays_s.append(delay_s)
        stale_intervals_s.append(stale_times_s and (stale_times_s[0], stale_times_s[-1]))
report_result(
    any(stale_intervals_s) or max(delays_s) > MAX_DELAY_S,
    f"seconds until the stop arrives: {delays_s}; seconds after the stop without a fresh route to web-1: {stale_intervals_s}",
)
