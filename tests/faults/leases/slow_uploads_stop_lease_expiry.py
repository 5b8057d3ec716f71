"""While two slow uploads together exceed 64 MiB, no lease of the server expires.

Promise (docs/health.md): a lease ends the route when its writer stops. Only bodies that wait to be parsed delay that.
Trigger: two clients each upload a valid body of 40 MiB, whose last 5 MiB arrive slowly. Nothing renews a lease of 3 s.
Expected: a peer has no route after 20 s. Got: a fresh route until the upload ends, for up to 120 s.
--control runs only one of the uploads.
"""

# case: fixed K181

import http.client
import threading
import time
from collections.abc import Iterator

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

HEAD = b'{"changes": [{"op": "delete", "id": "job-1"}]}'.ljust(35 << 20)
CHUNK, CHUNK_COUNT = b" " * (20 << 10), 256


def generate_body() -> Iterator[bytes]:
    yield HEAD
    for _ in range(CHUNK_COUNT):
        time.sleep(0.1)
        yield CHUNK


def run_upload() -> None:
    connection = http.client.HTTPConnection(owner.ip, API_PORT)
    headers = {"Content-Length": str(len(HEAD) + CHUNK_COUNT * len(CHUNK))}
    connection.request("POST", "/v1/transactions", generate_body(), headers)


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=3)])
    for _ in range(1 if IS_CONTROL else 2):
        threading.Thread(target=run_upload, daemon=True).start()
    wait_until(lambda: peer.get_route_ids("web"), 2, "the route arrives")
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == [], 20)
    threading.excepthook = lambda _: None
    report_result(not has_expired, f"the peer's fresh routes after up to 20 s: {peer.get_route_ids('web')}")
