"""A returning peer lifts an acknowledged mute that is on the server's disk, if that server's clock has gone back.

Promises: G7; docs/runbook.md (Lost disk): "A mute or unmute before that peer's return replaces the peer's copy".
Trigger: a server mutes and unmutes an owner, and loses its disk. One peer pauses and the others restart. The server
starts with its clock an hour behind, mutes the owner, and restarts. The peer then resumes.
Expected: the server has no route to the muted owner.
--control keeps the clock correct.
"""

# case: fixed K484

import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import make_clock_prefix
from polling import is_true_within

with Fleet(4) as fleet:
    owner, observer, holder, seed = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(observer, "mute", owner.name)
    run_checked(observer, "unmute", owner.name)
    time.sleep(1)
    replace_disk(observer, None)
    holder.pause()
    owner.kill()
    seed.kill()
    owner.start([seed])
    seed.start([owner])
    observer.command_prefix = make_clock_prefix(0 if IS_CONTROL else -3600)
    observer.start([owner, seed])
    wait_until(lambda: observer.get_route_ids("web") == ["web-1"], 40, "the start ends")
    run_checked(observer, "mute", owner.name)
    observer.kill()
    observer.start([owner, seed])
    wait_until(lambda: observer.is_ready() and observer.get_route_ids("web") == [], 40, "the restart keeps the mute")
    holder.resume()
    is_routed = is_true_within(lambda: observer.get_route_ids("web"), 8)
    warnings = observer.get_json("/v1/status")["warnings"]
report_result(is_routed, f"the muted owner is routed after the peer's return: {is_routed}; warnings: {warnings}")
