"""After a change of upstream, a follower routes to an instance whose stop it has shown.

Promise: P6; docs/followers.md: no stop is undone unless the fleet has lost it. docs/concepts.md: last known routes
never include an instance that this server has seen stop.
Trigger: the follower's second upstream is cut off from the fleet. A server stops its instance, which the follower
shows, and then leaves. 12 s after the first upstream has unlisted that server, the first upstream fails.
Expected: the follower has no route to the instance. Another agent still holds the stop.
Got: HTTP, DNS and the example proxy use the instance again, and its domain resolves in a fresh answer.
--remove kills the server and runs `zroute member remove` instead of `zroute leave`.
--control keeps the server in the fleet.
"""

# case: fixed K1040
# case: fixed K1040 -- --remove

import sys
import time

from connectors_support import get_address, start_backend
from example_proxy import send_proxy_request, start_example_proxy
from followers import Follower
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_member, is_dead, run_checked
from network_clients import query_dns
from polling import is_true_within

# A follower deletes an unlisted owner's versions after 10 s.
UNLISTED_SECONDS = 12


def list_last_known_ids(node: Node) -> list[str]:
    return [route["id"] for route in node.get_json("/v1/routes/web?stale=true")["routes"]]


with Fleet(4, ["nrt", "nrt", "syd", "syd"]) as fleet:
    first, second, other, owner = fleet.nodes
    start_backend()
    other.commit_changes([make_upsert("api-1", "api")])
    owner.commit_changes([make_upsert("web-1", "web", address=get_address(0), hosts=["shop.example.com"])])
    for node in (other, owner):
        run_checked(node, "wait")
    follower = Follower(fleet, 0, [first, second])
    if not follower.is_following(first):
        first, second = second, first
    start_example_proxy(follower)
    assert send_proxy_request("shop.example.com").status == 200, "the proxy does not reach web-1 before its stop"

    fleet.cut_network([second])
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: follower.get_route_ids("web") == [], 10, "the follower shows the stop")
    if not IS_CONTROL:
        if "--remove" in sys.argv:
            owner.kill()
            wait_until(lambda: is_dead(first, owner), 20, "the owner is dead")
            run_checked(first, "member", "remove", owner.name)
        else:
            run_checked(owner, "leave")
        wait_until(lambda: not get_member(first, owner.name), 20, "the first upstream unlists the owner")
    time.sleep(UNLISTED_SECONDS)
    assert follower.is_following(first) and not list_last_known_ids(follower), "the follower's state changed too early"

    first.kill()
    wait_until(lambda: follower.is_following(second), 20, "the follower uses the second upstream")
    is_true_within(lambda: list_last_known_ids(follower), 15)
    route_ids, response = list_last_known_ids(follower), send_proxy_request("shop.example.com")
    host_status = follower.send_request("GET", "/v1/hosts/shop.example.com")[0]
    report_result(
        bool(route_ids) or response.status == 200,
        f"last known routes {route_ids}, {len(query_dns(follower, 'web')[2])} DNS addresses, "
        f"host status {host_status}, proxy status {response.status} with body {response.body.strip()!r}",
    )
