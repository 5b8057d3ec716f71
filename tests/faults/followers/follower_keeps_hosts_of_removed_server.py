"""For 10 s after `zroute member remove`, a follower still resolves domains by the removed server's rows.

Promise: docs/runbook.md (Dead server): a removal hides the server's rows. docs/followers.md: allow a follower 5 s more.
Trigger: a dead server's row and a live row of another app list one domain. The operator removes the dead server, which
ends the conflict on all agents at once.
Expected: 6 s later, a proxy on a follower serves the domain.
Got: 503 for 10 s, since the follower's answer is a stale conflict.
--control runs the proxy on the upstream's table.
"""

# case: fixed K1048

from connectors_support import get_address, start_backend
from example_proxy import send_proxy_request, start_example_proxy
from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked

HOST, MAX_DELAY_S = "shop.example.com", 6

with Fleet(3) as fleet:
    upstream, worker, dead_worker = fleet.nodes
    start_backend()
    dead_worker.commit_changes([make_upsert("old-1", "old", address=get_address(0), hosts=[HOST])])
    run_checked(dead_worker, "wait")
    follower = Follower(fleet, 0, [upstream])
    start_example_proxy(upstream if IS_CONTROL else follower)
    dead_worker.kill()
    wait_until(lambda: is_dead(upstream, dead_worker), 20, "the server is dead")
    worker.commit_changes([make_upsert("new-1", "new", address=get_address(1), hosts=[HOST])])
    wait_until(lambda: follower.send_request("GET", f"/v1/hosts/{HOST}")[0] == 409, 10, "the host is in conflict")

    run_checked(upstream, "member", "remove", dead_worker.name)
    wait_until(lambda: upstream.send_request("GET", f"/v1/hosts/{HOST}")[0] == 200, 2, "the upstream resolves the host")
    delay_s = wait_until(lambda: send_proxy_request(HOST).status == 200, 60, "the proxy serves the host")
    report_result(delay_s > MAX_DELAY_S, f"the proxy served {HOST} {delay_s:.1f} s after the upstream resolved it")
