"""After a disk loss, a server lacks its mutes if their last holder returns only after its start.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers".
Trigger: a server mutes an owner and loses its disk. Two peers lose their tables and checkpoints, and the other pauses
until the start has ended.
Expected: within 10 s of that peer's return the mute is in effect, and it is also after a restart of all servers.
--removed first removes the server. The mute must then stay lifted, since the name's next server is another one.
"""

# case: fixed K410
# case: fixed K410 -- --removed

import sys
import time

from disks import replace_disk
from harness import Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

IS_REMOVED = "--removed" in sys.argv

with Fleet(4) as fleet:
    owner, observer, holder, seed = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(observer, "mute", owner.name)
    time.sleep(1)
    replace_disk(observer, None)
    holder.pause()
    if IS_REMOVED:
        wait_until(lambda: seed.run_cli("member", "remove", observer.name).returncode == 0, 30, "the removal")
    else:
        for peer in (owner, seed):
            peer.kill()
            peer.table_path.unlink()
            for path in peer.data_directory.glob("checkpoint.*"):
                path.unlink()
        owner.start([seed])
        seed.start([owner])
    observer.start([owner, seed])
    wait_until(lambda: observer.get_route_ids("web") == ["web-1"], 40, "the start ends without the mute")
    holder.resume()
    is_recovered = is_true_within(lambda: observer.get_route_ids("web") == [], 10)
    time.sleep(1)
    for node in fleet.nodes:
        node.kill()
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    is_saved = not is_true_within(lambda: observer.get_route_ids("web"), 3)
report_result(
    IS_REMOVED in (is_recovered, is_saved),
    f"muted after the holder's return: {is_recovered}; after a restart: {is_saved}",
)
