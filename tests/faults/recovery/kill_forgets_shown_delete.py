"""An agent that is killed just after it has shown a delete forgets it, and routes to the deleted instance again.

Promise: P6, "Once a server has shown that an instance stopped, it never routes to it, also across its own restart";
crates/zroute-table/README.md, "After a kill at any instruction ... no row that a reader saw replaced or deleted comes
back"; docs/guarantees.md; docs/concepts.md.
Trigger: no disk or table is lost. The observer loses an update of web-1 and gets its later delete; a third node gets
only the update. The observer, busy with writes of its own, is killed as soon as a lookup shows the delete, and the
owner fails too. With --no-update there is only the delete, and the check is P8: the two survivors must reach equal
digests.
Expected: no later lookup on the observer has web-1.
Got: the restarted observer fetches the update from the third node, and gives web-1 as a fresh route.
--control kills the observer 0.2 s later.
"""

# case: fixed K30
# case: fixed K30 -- --no-update

import json
import os
import secrets
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import STATUS_NAMES, Table
from polling import is_true_within, sample_values
from workloads import make_bulk_upserts

HAS_UPDATE, ATTEMPT_COUNT = "--no-update" not in sys.argv, 5 if IS_CONTROL else 12
CLIENT_SOURCE = """
import sys, urllib.request
body = open(sys.argv[2], "rb").read()
for _ in range(1000):
    urllib.request.urlopen(sys.argv[1], body, 10).read()
"""


def run_attempt() -> str | None:
    with Fleet(3) as fleet:
        owner, lagging, observer = fleet.nodes
        owner.commit_changes([make_upsert("web-1", "web")])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
        reader, body_path = Table(observer.table_path), fleet.directory / "body.json"
        body_path.write_text(
            json.dumps({"changes": [{**upsert, "ttl_seconds": 600} for upsert in make_bulk_upserts(20_000)]})
        )
        observer.send_request("POST", "/v1/transactions", body_path.read_bytes())
        fleet.wait_for_equal_digests(20)
        command = [sys.executable, "-c", CLIENT_SOURCE, f"http://{observer.ip}:7400/v1/transactions", body_path]
        clients = [
            subprocess.Popen(command, stderr=subprocess.DEVNULL, env={**os.environ, "no_proxy": "*"}) for _ in range(4)
        ]
        time.sleep(1)
        if HAS_UPDATE:
            fleet.drop_packets([owner, lagging], [observer], "meta length > 700")
            owner.commit_changes([make_upsert("web-1", "web", metadata={"build": secrets.token_urlsafe(675)})])
            wait_until(
                lambda: lagging.get_rows("app=web")["n0", "web-1"].get("metadata"), 5, "the update reaches one peer"
            )
        fleet.cut_network([lagging])
        if os.fork() == 0:
            time.sleep(0.02)
            owner.send_request("DELETE", "/v1/instances/web-1")
            os._exit(0)
        deadline = time.monotonic() + 4
        while reader.list_routes("web", 1)[0] == 0:
            assert time.monotonic() < deadline, "the delete did not arrive"
        if IS_CONTROL:
            time.sleep(0.2)
        os.kill(observer.process.pid, signal.SIGKILL)
        observer.kill()
        owner.kill()
        for client in clients:
            client.kill()
        # The delete has overtaken the lost update, so the answer for its app is stale.
        assert reader.list_routes("web") == (3 if HAS_UPDATE else 1, [])
        fleet.heal_network()
        observer.start()
        if not HAS_UPDATE:
            if not is_true_within(
                lambda: observer.get_json("/v1/status")["digest"] == lagging.get_json("/v1/status")["digest"], 125
            ):
                return f"after 125 s the survivors list {list(observer.get_rows('app=web'))} and {list(lagging.get_rows('app=web'))}"
            return None
        samples = sample_values(lambda: STATUS_NAMES[reader.list_routes("web")[0]], 2.5)
        if any(status in ("OK", "STALE") for _, status in samples):
            return f"lookups of web after the delete, by seconds since the restart: {samples}"
    return None


for attempt in range(1, ATTEMPT_COUNT + 1):
    if message := run_attempt():
        report_result(True, f"attempt {attempt}: {message}")
report_result(False, f"web-1 stayed deleted in {ATTEMPT_COUNT} attempts")
