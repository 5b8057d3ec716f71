"""A start with a data directory of another cluster deletes the rows of the live server that has its name, and then exits.

Promises: P1; docs/guarantees.md (a healthy server's routes stay); docs/runbook.md ("If that agent does run, this one exits").
Trigger: a host has run as `n0` in a cluster with another key, where a client has replaced its rows with none. It reboots
with this cluster's key and seeds, its old data directory, and the name of a live server. Nobody writes afterwards.
--drain drains it in the other cluster instead, which unroutes the live server.
Expected: the agent exits, and the live server keeps `web-1` routed.
--cut starts it during a cut, so that it becomes ready alone and exits at the heal.
--named gives the other cluster a name of its own.
--table keeps only its table, without a reboot.
--control deletes that data directory first.
"""

# case: fixed K302
# case: open-strict K304 -- --cut
# case: fixed K304 -- --cut --named
# case: fixed K304 -- --cut --named --table

import shutil
import subprocess
import sys
import time

from harness import IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(4) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    namesake = fleet.add_node("namesake", owner.region)
    move_to_new_host(namesake, owner.name)
    namesake.key_file = fleet.directory / "other.key"
    namesake.key_file.touch(mode=0o600)
    namesake.key_file.write_bytes(subprocess.check_output([ZROUTE, "keygen"]))
    namesake.extra_arguments = ["--cluster=other"] if "--named" in sys.argv else []
    namesake.start([], bootstrap=True)
    wait_for_writes(namesake)
    if "--drain" in sys.argv:
        run_checked(namesake, "drain")
    else:
        assert namesake.send_request("PUT", "/v1/instances", {"instances": []})[0] == 200
    namesake.kill() if "--table" in sys.argv else namesake.simulate_reboot()
    namesake.key_file, namesake.extra_arguments = fleet.key_file, []
    if IS_CONTROL or "--table" in sys.argv:
        shutil.rmtree(namesake.data_directory)
    if "--cut" in sys.argv:
        fleet.cut_network([namesake])
    namesake.start(peers)
    if "--table" in sys.argv:
        # Without the table it is a new server, which waits for a seed.
        is_true_within(namesake.is_ready, 15)
        fleet.heal_network()
    elif "--cut" in sys.argv:
        wait_until(
            lambda: not namesake.is_running() or namesake.get_json("/v1/status")["ready"],
            30,
            "the namesake serves alone or exits",
        )
        fleet.heal_network()
    wait_until(lambda: not namesake.is_running(), 35, "the namesake exits")
    time.sleep(5)
    answers = [(node.get_route_ids("web"), get_states(node, "web")) for node in (owner, *peers)]
report_result(any(routes != ["web-1"] for routes, _ in answers), f"fresh routes and states: {answers}")
