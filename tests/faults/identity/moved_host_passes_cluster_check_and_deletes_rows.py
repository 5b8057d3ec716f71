"""A data directory of another cluster is accepted, and deletes the rows of a live server (K304).

Promises: P1.
Trigger: as in disk_of_other_cluster_deletes_rows_of_live_server.py --cut, but the host gets this cluster's key file 4 s before
its agent stops.
--pair changes the key file while the agent is stopped, and moves a second host of the other cluster with it.
--cut-owner cuts the live server off, and not the moved hosts.
Expected: the live server keeps `web-1` routed.
--control deletes the data directory of the moved host.
"""

# case: open K304 -- --cut-owner
# case: open K304
# case: open K304 -- --pair

import shutil
import sys
import time

from cluster_keys import create_key_file
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(4) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    other_key_file = create_key_file(fleet, "other.key")
    namesake = fleet.add_node("namesake", owner.region)
    move_to_new_host(namesake, owner.name)
    namesake.key_file = other_key_file
    namesake.start([], bootstrap=True)
    wait_for_writes(namesake)
    moved_hosts = [namesake]
    if "--pair" in sys.argv and not IS_CONTROL:
        companion = fleet.add_node("companion", owner.region)
        companion.key_file = other_key_file
        companion.start([namesake])
        wait_for_writes(companion)
        moved_hosts.append(companion)
        time.sleep(3)
    assert namesake.send_request("PUT", "/v1/instances", {"instances": []})[0] == 200
    if "--pair" not in sys.argv and not IS_CONTROL:
        other_key_file.write_bytes(fleet.key_file.read_bytes())
        time.sleep(4)
    for node in moved_hosts:
        node.simulate_reboot()
        node.key_file = fleet.key_file
    if IS_CONTROL:
        shutil.rmtree(namesake.data_directory)
    fleet.cut_network([owner] if "--cut-owner" in sys.argv else moved_hosts)
    for node in moved_hosts:
        node.start(peers)
    is_true_within(lambda: namesake.get_route_ids("web") == [], 15)
    fleet.heal_network()
    wait_until(lambda: not (namesake.is_running() and owner.is_running()), 35, "one of the namesakes exits")
    time.sleep(5)
    answers = [(node.get_route_ids("web"), get_states(node, "web")) for node in (owner, *peers) if node.is_running()]
report_result(any(routes != ["web-1"] for routes, _ in answers), f"fresh routes and states: {answers}")
