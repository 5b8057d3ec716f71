"""The runbook's mute of a faulty server does not end its rows' claims on another app's domain.

Promise: docs/runbook.md (Bad update), step 2; docs/quarantine.md: a mute makes an agent stop routing and listing that
owner's rows.
Trigger: a faulty orchestrator writes a row of the app `blog` that lists the domain of `shop`, and a subdomain of its
wildcard. The operator mutes that server on all others.
Expected: both names resolve to `shop`, the only app whose listed rows have them.
Got: the domain gets 409 and the proxy 503, and requests for the subdomain reach `blog`. No listing shows the cause.
--follower runs the proxy on a follower of a server that mutes it.
--control writes the faulty row without hosts.
"""

# case: fixed K1060
# case: fixed K1060 -- --follower

import sys

from connectors_support import get_address, start_backend
from example_proxy import send_proxy_request, start_example_proxy
from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

HOSTS = ["shop.example.com", "pay.example.org"]
SHOP_ADDRESS, BLOG_ADDRESS = get_address(0), get_address(1)


def get_responses() -> dict[str, tuple[int, str]]:
    return {host: ((response := send_proxy_request(host)).status, response.body.strip()) for host in HOSTS}


def is_shop_served() -> bool:
    return set(get_responses().values()) == {(200, SHOP_ADDRESS)}


with Fleet(3) as fleet:
    edge, worker, faulty = fleet.nodes
    start_backend()
    shop_row = make_upsert("shop-1", "shop", address=SHOP_ADDRESS, hosts=["shop.example.com", "*.example.org"])
    worker.commit_changes([shop_row, make_upsert("blog-1", "blog", address=BLOG_ADDRESS)])
    start_example_proxy(Follower(fleet, 0, [edge]) if "--follower" in sys.argv else edge)
    wait_until(is_shop_served, 10, "both hosts reach shop")

    faulty.commit_changes([make_upsert("blog-2", "blog", address=get_address(2), hosts=[] if IS_CONTROL else HOSTS)])
    run_checked(faulty, "wait")
    for node in (edge, worker):
        run_checked(node, "mute", faulty.name)
    wait_until(lambda: edge.get_route_ids("blog") == ["blog-1"], 10, "the faulty server's instance is unrouted")

    is_restored = is_true_within(is_shop_served, 10)
    listed_apps = sorted({row["app"] for row in edge.get_rows().values() if row.get("hosts")})
    responses = get_responses()
    run_checked(edge, "unmute", faulty.name)
    assert IS_CONTROL or is_true_within(lambda: not is_shop_served(), 10), "the unmute has not restored the claims"
    report_result(
        not is_restored,
        f"responses {responses}, expected {SHOP_ADDRESS}; apps with hosts in the listing: {listed_apps}",
    )
