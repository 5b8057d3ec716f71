"""After one lost change, a short conflict of an unrelated host makes a follower's wildcard answers stale for good.

Promise (docs/followers.md): a follower has its upstream's routes. K1272 excepts only the row whose change is lost.
Trigger: a follower has shown a change that its owner loses with its disk. The owner recovers the earlier row
from its peers, and writes another row that has a host.
Later, two apps of other servers claim one host for a second.
Expected: the follower resolves an unrelated wildcard, as its upstreams do.
Observed: the hidden row keeps the owner's gap open on the follower, so the conflict marks its host index as incomplete
until that row changes. All wildcards and unknown hosts get 503, while the status is fresh and has no warning.
--control leaves out the conflict.
"""

# case: fixed K1313

import time

from disks import lose_disk_and_table
from followers import Follower
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until


def get_host_statuses(node: Node) -> list[int]:
    return [node.send_request("GET", f"/v1/hosts/{host}")[0] for host in ("a.shop.test", "unknown.test")]


with Fleet(3, ["nrt"]) as fleet:
    owner, first_peer, second_peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    first_peer.commit_changes([make_upsert("shop-1", "shop", hosts=["*.shop.test", "moved.test"])])
    fleet.wait_for_equal_digests(20)
    follower = Follower(fleet, 0, [owner, first_peer])
    assert follower.is_following(owner)
    fleet.cut_network([owner])
    owner.commit_changes([make_upsert("web-1", "web", weight=7)])
    wait_until(lambda: follower.get_json("/v1/routes/web")["routes"][0]["weight"] == 7, 2, "the follower has it")
    lose_disk_and_table(owner)
    fleet.heal_network()
    owner.start()
    wait_until(owner.is_ready, 30, "the owner is ready")
    owner.commit_changes([make_upsert("blog-1", "blog")])
    wait_until(lambda: follower.get_route_ids("blog"), 30, "the follower routes the owner again")
    owner.commit_changes([make_upsert("blog-2", "blog", hosts=["blog.test"])])
    time.sleep(2)
    statuses_before = get_host_statuses(follower)
    if not IS_CONTROL:
        second_peer.commit_changes([make_upsert("store-1", "store", hosts=["moved.test"])])
    time.sleep(1)
    first_peer.commit_changes([make_upsert("shop-1", "shop", hosts=["*.shop.test"])])
    time.sleep(20)
    actual, expected, status = (
        get_host_statuses(follower),
        get_host_statuses(first_peer),
        follower.get_json("/v1/status"),
    )
    report_result(
        actual != expected,
        f"a wildcard and an unknown host: {statuses_before} before the conflict, {actual} 20 s after it, {expected} on "
        f"the upstream; routes of web {follower.get_route_ids('web')}, fresh {status['fresh']}, "
        f"warnings {status['warnings']}",
    )
