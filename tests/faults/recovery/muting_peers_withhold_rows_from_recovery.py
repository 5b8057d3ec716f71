"""An owner with an empty disk turns ready and fresh without its rows, although all its peers are up, connected and hold
them.

Promise: P1, "after an old or empty disk the owner recovers what its peers hold"; docs/guarantees.md; docs/protocol.md;
docs/guarantees.md.
Trigger: the runbook's "run zroute mute on every other server" for an owner whose agent does not answer, followed by its
"Lost disk" procedure.
Expected: the owner recovers web-1 before its first fresh answer.
Got: the peers answer that they hold nothing. The owner lists no row and answers fresh and empty, until a peer unmutes
it.
--control leaves the mutes out.
"""

# case: fixed K2

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within, sample_values

with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    lose_disk_and_table(owner)
    for peer in peers * (not IS_CONTROL):
        assert peer.run_cli("mute", owner.name).returncode == 0
    owner.start()
    samples = sample_values(lambda: owner.get_route_ids("web"), 20)
    for peer in peers:
        peer.run_cli("unmute", owner.name)
    has_recovered = is_true_within(lambda: owner.get_route_ids("web") == ["web-1"], 15)
    report_result(
        any(ids == [] for _, ids in samples),
        f"the owner's fresh answers by seconds since its start: {samples}; "
        f"it has web-1 after the unmute: {has_recovered}",
    )
