"""Several agents with one name supersede each other for a long time, and the original's routes are missing meanwhile.

Promises: README.md (K11: "the later process exits, and the other's routes end for a moment"); G1.
Trigger: eight copies of the first server's configuration, with `bootstrap`, become ready during a cut. The cut ends.
Expected: all copies exit within 8 s.
--control has one copy.
"""

# case: fixed K11

import time
from collections import Counter

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import move_to_new_host, wait_for_writes

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    copies = [fleet.add_node(f"copy{index}", original.region) for index in range(1 if IS_CONTROL else 8)]
    for node in copies:
        move_to_new_host(node, original.name)
        fleet.cut_network([node])
        node.start(peers, bootstrap=True)
    for node in copies:
        wait_for_writes(node)
    fleet.heal_network()
    healed_at = time.monotonic()
    answer_counts = Counter()
    while any(node.is_running() for node in copies) and time.monotonic() < healed_at + 45:
        answer_counts[str(peers[0].get_route_ids("web"))] += 1
        time.sleep(0.1)
    elapsed_s = time.monotonic() - healed_at
    running_count = sum(node.is_running() for node in copies)
report_result(
    elapsed_s > 8,
    f"{running_count} copies run after {elapsed_s:.1f} s; a peer's answers (None if stale): {dict(answer_counts)}",
)
