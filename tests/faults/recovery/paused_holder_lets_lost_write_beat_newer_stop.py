"""A holder that applies a lost write after a short pause reports its age as zero, so that write replaces a newer stop.

Promises: P1; P6; G7. docs/guarantees.md limits K15 to a lost table, or to writes that no peer had before the start.
Trigger: a run with its clock 8 s ahead starts web-1, which one peer applies at once while the other is paused. During a
cut the owner returns from a backup with the correct clock, as a last survivor, and stops web-1. The paused peer resumes,
and after the cut it reaches the owner first.
Expected: web-1 stays stopped.
--control omits the pause.
"""

# case: fixed K15

import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, restart_node
from partitions import isolate_holder

CLOCK_OFFSET_S = 8

with Fleet(3) as fleet:
    owner, prompt_peer, late_peer = fleet.nodes
    owner.commit_changes([make_upsert("other-1", "other")])
    back_up_disk(owner)
    owner.command_prefix = make_clock_prefix(CLOCK_OFFSET_S, shifts_file_times=True)
    restart_node(owner)
    fleet.wait_for_equal_digests(20)
    time.sleep(1)
    if not IS_CONTROL:
        late_peer.pause()
    pause_time = time.monotonic()
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: prompt_peer.get_route_ids("web") == ["web-1"], 10, "one peer has the write")
    time.sleep(0.3)
    fleet.cut_network([owner])
    lose_disk_and_table(owner, restores_backup=True)
    owner.command_prefix = []
    (owner.data_directory / "members.json").unlink(missing_ok=True)
    owner.start(bootstrap=True)
    wait_until(owner.is_ready, 20, "the owner is ready")
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    late_peer.resume()
    print(f"the peer resumes after {time.monotonic() - pause_time:.1f} s")
    # The lost epoch is then no longer in the future.
    time.sleep(CLOCK_OFFSET_S)
    isolate_holder(fleet, prompt_peer)
    wait_until(lambda: late_peer.get_json("/v1/status")["digest"] == owner.get_json("/v1/status")["digest"], 30)
    fleet.heal_network()
    fleet.wait_for_equal_digests(40)
    fleet.wait_for_all(lambda node: node.get_route_ids("other") == ["other-1"], 20)
    routes = [node.get_route_ids("web") for node in fleet.nodes]
report_result(any(routes), f"routes after the heal: {routes}")
