"""One server's purge hides the rows and the drain that all other servers still hold for an owner with a lost disk.

Promise: P1 (after an empty disk, the owner recovers what its peers hold), and docs/runbook.md (Lost disk).
Trigger: one of five servers has a `retention` of 10 s, and the others 72 h. A drained owner in its region loses its
disk, and starts with an empty one 25 s later.
The other three servers are 200 ms away. --control gives all servers 72 h.
Expected: it recovers its rows and its drain from the three peers that list them.
Got: no server lists a row of it, and it is not drained.
Cause: `resolve_purges` (zroute-proto/src/node/removals.rs) passes one node's purge on as a removal for the whole fleet.
"""

# case: fixed K1280

import time

from delayed_network import DelayedNetwork
from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_member, get_states, run_checked
from lifecycle import start_nodes

network = DelayedNetwork()
fleet = Fleet(5, ["nrt", "nrt", "syd", "syd", "syd"])
network.set_region_rtts(fleet.nodes, {("nrt", "syd"): 200})
owner, purging_peer, holder, *_ = fleet.nodes
purging_peer.extra_arguments = [] if IS_CONTROL else ["--retention=10s"]
with fleet:
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web", "stopped")])
    run_checked(owner, "drain", "--wait")
    replace_disk(owner, None)
    time.sleep(25)
    assert len(get_states(holder, "web")) == 2, "the holder lacks the rows"
    start_nodes(owner)
    time.sleep(8)
    states = {node.name: get_states(node, "web") for node in fleet.nodes}
    verdict = get_member(holder, owner.name)["verdict"]
    report_result(any(len(rows) != 2 for rows in states.values()), f"rows: {states}; the owner is {verdict}")
