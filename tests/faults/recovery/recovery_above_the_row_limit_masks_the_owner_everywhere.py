"""A recovery can raise an owner above the row budget of every peer, which then mask it for good.

Promises: after an old disk the owner recovers what its peers hold, and acknowledged writes reach every connected server (P1);
tables are equal within 2 minutes of a heal (P8). The receiver's budgets are meant for "a faulty owner"; every write here got 200.
Trigger: n0 has 160,000 rows, returns from an earlier backup during a cut, and its orchestrator writes 160,000 rows with new ids.
Expected: equal tables after the heal, and a route to web-1.
Got: n0 has 320,000 rows, above its own limit of 250,000 and the peers' 312,500. They answer 503 for its apps.

--control uses 150,000 rows each time.
"""

# case: fixed K42

import shutil
import sys

from disks import replace_directory
from harness import Fleet, make_upsert, report_result
from lifecycle import wait_for_writes

row_count = 150_000 if "--control" in sys.argv else 160_000

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("first", "other")])
    owner.kill(15)
    shutil.copytree(owner.data_directory, fleet.directory / "backup")
    owner.start()
    wait_for_writes(owner)
    owner.commit_changes([make_upsert(f"old-{index}", "batch") for index in range(row_count)])
    fleet.wait_for_equal_digests(30)
    owner.simulate_reboot()
    replace_directory(owner.data_directory, fleet.directory / "backup")
    fleet.cut_network([owner])
    # Without a table or a peer, only the runbook's start of a last survivor accepts writes.
    (owner.data_directory / "members.json").unlink(missing_ok=True)
    owner.start(bootstrap=True)
    wait_for_writes(owner)
    owner.commit_changes(
        [make_upsert("web-1", "web")] + [make_upsert(f"new-{index}", "batch") for index in range(row_count)]
    )
    fleet.heal_network()
    try:
        seconds = fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 125)
    except TimeoutError:
        report_result(
            True,
            f"125 s after the heal n0 has {owner.get_json('/v1/status')['row_count']} rows; n1 answers "
            f"{peer.send_request('GET', '/v1/routes/web')[0]} for web: {peer.get_json('/v1/status')['warnings']}",
        )
    report_result(False, f"both nodes route web-1 {seconds:.1f} s after the heal")
