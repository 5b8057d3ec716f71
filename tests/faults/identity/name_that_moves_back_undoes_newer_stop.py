"""A node name that moves to another host and back lets the first host's older write replace a newer acknowledged stop.

Promise: P1; P6; docs/guarantees.md.
Trigger: the first host, whose clock is ahead, writes web-1 during a cut. The name moves to a second host, which stops
web-1, and then back to the first host's disk and table.
Expected: web-1 stays stopped.
Got: every node routes to it.
--control deletes the first host's disk and table before the name returns.
"""

# case: fixed K21

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, restart_node
from polling import sample_values

with Fleet(3) as fleet:
    first_host, *peers = fleet.nodes
    fleet.cut_network([first_host])
    first_host.command_prefix = make_clock_prefix(3600, shifts_file_times=True)
    restart_node(first_host)
    first_host.commit_changes([make_upsert("web-1", "web")])
    first_host.kill()
    fleet.heal_network()
    second_host = fleet.add_node("second-host", first_host.region)
    second_host.name, second_host.ip = first_host.name, first_host.ip
    restart_node(second_host)
    second_host.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: all(peer.get_rows("state=stopped") for peer in peers), 10, "the stop arrives")
    second_host.kill()
    if IS_CONTROL:
        lose_disk_and_table(first_host)
    restart_node(first_host)
    samples = sample_values(lambda: peers[0].get_route_ids("web"), 8)
    report_result(any(ids for _, ids in samples), f"a peer's fresh routes after the return: {samples}")
