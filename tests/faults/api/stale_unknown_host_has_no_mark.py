"""With stale=true, /v1/hosts answers a stale "unknown" with the same 404 as a fresh one.

Promise: docs/api.md (stale=true gets the last known answer, with "stale": true); README.md, K69 (HTTP tells
"unknown" from "absent").
Trigger: a follower has lost its upstream, and a row with a new host is written meanwhile.
Expected: the answer for that host differs from the fresh answer for a host that no row lists.
--control asks without stale=true.
"""

# case: fixed K1024

from followers import Follower
from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result, run_nft, wait_until

PATH = "/v1/hosts/shop.example.com" + ("" if IS_CONTROL else "?stale=true")

with Fleet(2) as fleet:
    upstream, owner = fleet.nodes
    follower = Follower(fleet, 0, [upstream])
    fresh_answer = follower.send_request("GET", PATH)
    run_nft(f"add rule ip faults input ip daddr {upstream.ip} tcp dport {API_PORT} drop")
    wait_until(lambda: not follower.is_ready(), 10, "the follower is stale")
    owner.commit_changes([make_upsert("shop-1", "shop", hosts=["shop.example.com"])])
    stale_answer = follower.send_request("GET", PATH)
    report_result(stale_answer == fresh_answer, f"fresh: {fresh_answer}; stale: {stale_answer}")
