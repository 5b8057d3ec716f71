"""An agent that has found its log corrupt still takes its disk for current, and routes an instance that it has stopped.

Promises: docs/guarantees.md (an owner on an old disk routes none of its older rows while the holders of its latest
changes are out of reach), P1 and P6.
Trigger: one of three servers is cut off and misses a stop. The stop's frame in the owner's log is damaged. The owner
restarts without its table, as in a new container, beside the lagging peer while the holder is cut off.
Expected: the owner has warned that later rows must come from peers, so its earlier rows are conflicts, as after the
restore of a backup.
Got: the owner and the lagging peer give a fresh route to the stopped instance until the heal.
--control starts from a copy of the same damaged directory, which the agent treats as a backup.
"""

# case: fixed K1050

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from lifecycle import wait_for_writes
from partitions import isolate_holder, isolate_lagging_peer
from polling import is_true_within


def flip_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


with Fleet(3, ["nrt"]) as fleet:
    owner, lagging_peer, holder = fleet.nodes
    log_path = owner.data_directory / "rows.log"
    owner.commit_changes([make_upsert("web-1", "web")])
    isolate_lagging_peer(fleet, lagging_peer)
    stop_frame_offset = log_path.stat().st_size
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    stop_frame_end = log_path.stat().st_size
    owner.commit_changes([make_upsert("api-1", "api")])
    run_checked(owner, "wait", "--allow-unreachable", "1")
    owner.kill()
    owner.table_path.unlink()
    flip_byte(log_path, (stop_frame_offset + stop_frame_end) // 2)
    if IS_CONTROL:
        replace_disk(owner, create_backup(owner))
    isolate_holder(fleet, holder)
    owner.start()
    wait_for_writes(owner)
    warnings = owner.get_json("/v1/status")["warnings"]
    assert any("corrupt" in warning for warning in warnings), f"no warning of a corrupt log in {warnings}"
    is_routed = is_true_within(lambda: owner.get_route_ids("web") and lagging_peer.get_route_ids("web"), 20)
    report_result(is_routed, f"the answers for the stopped instance: {get_answers([owner, lagging_peer], 'web')}")
