"""An owner on an old disk lists a stopped instance as running and accepts its renewal, which undoes the stop on every
node.

Promise: docs/guarantees.md, "A node that comes back with an old or empty disk catches up before it votes or answers";
P6; P2.
Trigger: a client renews the rows that its agent lists as running. web-1 is stopped. The owner then starts from an
earlier backup without its table during a cut.
Expected: web-1 stays stopped.
Got: the listing has web-1 as running with status 200, the client renews it, and the peers route to it after the heal.
--control leaves the cut out. A client that renews without reading undoes a stop with no fault at all, which P6 allows.
"""

# case: fixed K13

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import try_restart_node
from polling import sample_values


def renew_listed_rows() -> None:
    for instance_id, state in get_states(owner, "web").items():
        if state == "running":
            owner.send_request(
                "POST", "/v1/transactions", {"changes": [make_upsert(instance_id, "web", ttl_seconds=60)]}
            )


with Fleet(3) as fleet:
    owner, peer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=60)])
    back_up_disk(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_all(lambda node: get_states(node, "web") == {"web-1": "stopped"}, 10)
    renew_listed_rows()
    if not IS_CONTROL:
        fleet.cut_network([owner])
    lose_disk_and_table(owner, restores_backup=True)
    try_restart_node(owner)
    listed_states = get_states(owner, "web")
    renew_listed_rows()
    fleet.heal_network()
    fleet.wait_for_equal_digests(30)
    samples = sample_values(lambda: peer.get_route_ids("web"), 6)
    report_result(
        any(ids for _, ids in samples),
        f"the owner listed {listed_states}; a peer's fresh routes after the heal: {samples}",
    )
