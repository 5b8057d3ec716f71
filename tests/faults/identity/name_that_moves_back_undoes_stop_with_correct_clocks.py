"""A node name that moves to another host and back lets an older write replace a newer stop, with all clocks correct.

Promise: P1; P6; docs/guarantees.md.
Trigger: the first host reboots during a cut and writes web-1. The name moves to a second host, which stops web-1, and
then back to the first host's disk and table.
Expected: web-1 stays stopped.
Got: the first host moves its older write above the stop, and every node routes to web-1.
--late-cut cuts the first host off only after its start, so that it must accept the write.
--control deletes the first host's table, but not its disk, before the name returns.
"""

# case: fixed K21
# case: fixed K21 -- --late-cut

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import try_restart_node
from polling import sample_values

with Fleet(3) as fleet:
    first_host, *peers = fleet.nodes
    first_host.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 10)
    has_late_cut = "--late-cut" in sys.argv
    first_host.simulate_reboot()
    if has_late_cut:
        assert try_restart_node(first_host)
    fleet.cut_network([first_host])
    if has_late_cut or try_restart_node(first_host):
        first_host.commit_changes([make_upsert("web-1", "web")])
    first_host.kill()
    fleet.heal_network()
    second_host = fleet.add_node("second-host", first_host.region)
    second_host.name, second_host.ip = first_host.name, first_host.ip
    assert try_restart_node(second_host)
    second_host.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: all(get_states(peer, "web") == {"web-1": "stopped"} for peer in peers), 10, "the stop arrives")
    second_host.kill()
    if IS_CONTROL:
        first_host.table_path.unlink(missing_ok=True)
    try_restart_node(first_host)
    samples = sample_values(lambda: peers[0].get_route_ids("web"), 8)
    report_result(any(ids for _, ids in samples), f"a peer's fresh routes after the return: {samples}")
