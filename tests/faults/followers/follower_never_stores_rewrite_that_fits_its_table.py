"""A follower that has missed a rewrite of an owner's rows stays stale for good, although the rows fit its table.

Promise (docs/followers.md): a follower has its upstream's routes, and after a restart it fetches what differs.
(docs/concepts.md): stale answers end by themselves.
Trigger: the agent and its follower each have a tmpfs of 16 MiB for the table, about half of which the rows use. While
the follower restarts, a deploy rewrites each row with metadata of the same size, 100 at a time. Then one instance
stops.
Expected: the follower catches up, as an agent with that tmpfs does by merging in slices.
Got: the follower stores a fetch in one commit, and reserves space for all new rows beside the old ones. That fails at
every attempt, so its answers stay stale and DNS keeps the stopped instance. Only deleting its table ends that.
--control keeps the follower running during the deploy.
"""

# case: fixed K1044

import os
import time

from disks import mount_table_file_system, mount_tmpfs
from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from network_clients import decode_serial, encode_serial, query_dns
from polling import is_true_within

TABLE_SIZE, ROW_COUNT, BATCH_ROWS = "16m", 8000, 100


def write_rows() -> None:
    for start in range(0, ROW_COUNT, BATCH_ROWS):
        indexes = range(start, start + BATCH_ROWS)
        agent.commit_changes([make_upsert(f"job-{it}", "job", metadata={"x": os.urandom(450).hex()}) for it in indexes])
        time.sleep(0.02)


fleet = Fleet(1)
agent = fleet.nodes[0]
mount_table_file_system(agent, TABLE_SIZE)
with fleet:
    table_directory = mount_tmpfs(agent.table_path.parent.with_name("follower"), TABLE_SIZE)
    follower = Follower(fleet, 0, [agent], table_directory / "table")
    agent.commit_changes([make_upsert(f"web-{index}", "web", address=encode_serial(index)) for index in (2, 3)])
    write_rows()
    wait_until(lambda: follower.get_json("/v1/status")["row_count"] == ROW_COUNT + 2, 20, "the follower has all rows")
    if not IS_CONTROL:
        follower.kill()
    write_rows()
    if not IS_CONTROL:
        follower.launch([agent])
    agent.commit_changes([make_upsert("web-2", "web", "stopped")])
    assert agent.get_route_ids("web") == ["web-3"]

    if is_true_within(lambda: follower.get_route_ids("web") == ["web-3"], 40):
        report_result(False, "the follower has the stop")
    has_stopped_instance = decode_serial(encode_serial(2)) in query_dns(follower, "web")[2]
    warnings = follower.get_json("/v1/status")["warnings"]
    follower.kill()
    follower.table_path.unlink()
    follower.launch([agent])
    has_recovered = is_true_within(lambda: follower.get_route_ids("web") == ["web-3"], 10)
    report_result(
        True,
        f"40 s after the stop the follower is stale; DNS has the stopped instance: {has_stopped_instance}; {warnings}. "
        f"The same rows fit after its table is deleted: {has_recovered}",
    )
