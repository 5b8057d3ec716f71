"""A start after a disk loss overwrites its mutes on a running peer, so the muted owner is routed again.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers".
Trigger: a server mutes an owner and loses its disk. It starts while one seed's agent restarts. The other seed keeps
running, pauses for 1.5 s, and answers before the start ends.
Expected: the server has no route to the muted owner.
--no-pause repeats the trigger up to 12 times without the pause. --control does not restart the first seed.
"""

# case: fixed K410

import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result
from inspection import run_checked

HAS_PAUSE = "--no-pause" not in sys.argv

with Fleet(3) as fleet:
    seed, observer, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    for _ in range(1 if HAS_PAUSE else 12):
        run_checked(observer, "mute", owner.name)
        time.sleep(1)
        replace_disk(observer, None)
        if HAS_PAUSE:
            owner.pause()
        if not IS_CONTROL:
            seed.kill()
            seed.start()
        observer.start([seed, owner] if HAS_PAUSE else [seed])
        if HAS_PAUSE:
            time.sleep(1.5)
            assert not observer.get_json("/v1/status")["ready"], "the start has ended before the holder has resumed"
            owner.resume()
        fleet.wait_for_all(Node.is_ready, 40)
        time.sleep(1.5)
        routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
        assert routes is not None, "the table is stale"
        if routes:
            break
report_result(routes != [], f"fresh routes to the muted owner: {routes}; warnings: {warnings}")
