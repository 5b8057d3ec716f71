"""On a stalled disk, a row that a waiting `PUT /v1/instances` deletes keeps its lease while any other write waits.

Promise (docs/health.md): the extension excludes rows that a write has stopped, moved or deleted.
Trigger: the disk stalls. A replacement omits the leased row of an instance that has ended, and another request adds a row.
Expected: the lease of 3 s ends the route. Got: it stays routed for as long as the other request waits.
--control deletes the row by its id instead.
"""

# case: fixed K50

import contextlib
import threading
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within


def start_request(method: str, path: str, body: object = None) -> None:
    def send_request() -> None:
        with contextlib.suppress(*REQUEST_ERRORS):
            owner.send_request(method, path, body, 60)

    threading.Thread(target=send_request, daemon=True).start()


fleet = Fleet(2)
owner, peer = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=3)])
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    stall_path.touch()
    if IS_CONTROL:
        start_request("DELETE", "/v1/instances/web-1")
    else:
        start_request("PUT", "/v1/instances", {"instances": []})
    time.sleep(0.5)
    start_request("POST", "/v1/transactions", {"changes": [make_upsert("job-1", "job")]})
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == [], 20)
    report_result(not has_expired, f"the peer's fresh routes up to 20 s after the delete: {peer.get_route_ids('web')}")
