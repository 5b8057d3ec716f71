"""A partial cut masks a healthy server, because a new relay does not offer the changes that the cut link has lost.

Promises: the brief (a healthy server's routes must not flap), docs/protocol.md ("one bad link or slow observer unroutes
nobody"), docs/concepts.md (an owner is masked when a stop is 4.5 s late).
Trigger: one region loses its paths to four others, and keeps that to a fifth, which reaches all. 1 s later, before the
cut links count as silent, its server stops an instance of another app.
Expected: the relay delivers the stop at once, and every lookup of the unchanged app `web` stays fresh.
Got: the relay pulls from the neighbors that lack the stop, and tells them nothing. They get it in a random round of
anti-entropy, up to 7 s later or more. From 3.3 s after the stop they mask the owner, and `web` gets 503.
--mute replaces the stop by a mute on the owner, which ends no route of that owner.
--control writes 4 s after the cut, when the relay already forwards.
"""

# case: fixed timed U19

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result

USES_MUTE, ROUND_COUNT = "--mute" in sys.argv, 4

with Fleet(6, ["mia", "ewr", "den", "nrt", "syd", "fra"]) as fleet:
    owner, relay, *observers = fleet.nodes
    jobs = [make_upsert(f"job-{index}", "job") for index in range(ROUND_COUNT)]
    owner.commit_changes([make_upsert("web-1", "web"), *jobs])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "web-1 is routed")
    stale_times_s = {}
    for index in range(ROUND_COUNT):
        time.sleep(6)
        fleet.cut_network([owner], observers)
        time.sleep(4 if IS_CONTROL else 1)
        if USES_MUTE:
            status, _ = owner.send_request("DELETE" if index % 2 else "PUT", f"/v1/members/{relay.name}/mute")
        else:
            status, _ = owner.send_request("POST", "/v1/stop", {"ids": [f"job-{index}"]})
        assert status in (200, 204)
        start = time.monotonic()
        while (elapsed_s := time.monotonic() - start) < 7:
            for node in observers:
                if node.get_route_ids("web") != ["web-1"]:
                    stale_times_s.setdefault(node.name, []).append(round(elapsed_s, 1))
            assert relay.get_route_ids("web") == ["web-1"], "the relay has lost the owner"
            time.sleep(0.05)
        fleet.heal_network()
        if stale_times_s:
            break
intervals_s = {name: (times_s[0], times_s[-1]) for name, times_s in stale_times_s.items()}
report_result(
    bool(intervals_s), f"seconds after the write without a fresh route to web-1, in cut {index + 1}: {intervals_s}"
)
