"""While a client's write waits for a stalled disk, the lease of a crashed instance does not expire.

Promise: a lease ends the route when its writer stops.
Trigger: the owner's disk stalls during a write of another row. Nothing renews the lease of 5 s.
Expected: a peer has no route after 20 s.
Got: a fresh route.
--control does not stall the disk.
"""

# case: fixed K50

import contextlib

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

fleet = Fleet(2)
owner, peer = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=5)])
    if not IS_CONTROL:
        stall_path.touch()
    with contextlib.suppress(TimeoutError):
        owner.send_request("POST", "/v1/transactions", {"changes": [make_upsert("job-1", "job")]}, timeout_s=1)
    wait_until(lambda: peer.get_route_ids("web"), 4, "the route arrives")
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == [], 20)
    report_result(not has_expired, f"the peer's fresh routes after up to 20 s: {peer.get_route_ids('web')}")
