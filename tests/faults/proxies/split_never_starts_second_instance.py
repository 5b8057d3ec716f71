"""K1230: with a split, one instance that fails to start sends all of an app's requests to its canary for good.

Promise: docs/recipes.md#canary: the canary gets 5%; each side wakes by itself, "or the side that wakes first gets all
requests". Without a running canary, the example proxy tries another instance after a failed start.
Trigger: the canary runs, and three instances of the main release are suspended. The orchestrator answers 500 for the
first instance that it is asked to start, as when that server has no memory. It can start the two others.
Expected: the proxy starts another instance, and the main release gets 95% of the requests again.
Got: the first requests wait 10 s although the start has failed at once. Then the canary gets every request. The proxy
asks for the same instance once a minute, and never for another.
Cause: `find_route` calls `pick_startable` without exclusions while the other side has a route, and its key always
selects the same instance. `start_once` discards the result of the start.
--no-canary omits the canary, and passes. --long runs beyond the first repetition of the start.
--control has an orchestrator that refuses no start.
"""

# case: fixed K1230

import collections
import http.server
import sys
import threading
import time

from connectors_support import get_address, start_backend
from example_proxy import ORCHESTRATOR_PORT, START_URL, send_proxy_request, start_example_proxy
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

DURATION_S = 75 if "--long" in sys.argv else 15
main_rows = {
    f"main-{index}": make_upsert(f"main-{index}", "web", "suspended", address=get_address(index)) for index in (1, 2, 3)
}
requested_ids = []


class StartHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        instance_id = self.path.split("/")[2]
        requested_ids.append(instance_id)
        is_refused = not IS_CONTROL and instance_id == requested_ids[0]
        if not is_refused:
            node.commit_changes([{**main_rows[instance_id], "state": "running"}])
        self.send_response(500 if is_refused else 204)
        self.end_headers()

    def log_message(self, *_):
        pass


with Fleet(1) as fleet:
    [node] = fleet.nodes
    start_backend()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", ORCHESTRATOR_PORT), StartHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    canary_row = make_upsert("canary", "web", address=get_address(0), metadata={"release": "v2"})
    node.commit_changes([*main_rows.values(), *([] if "--no-canary" in sys.argv else [canary_row])])
    run_checked(node, "wait")
    start_example_proxy(node, "--start-url", START_URL, "--split", "release:v2:5")
    responses, deadline = [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline and node.get_route_ids("web") in (["canary"], []):
        responses.append(send_proxy_request("web"))
        time.sleep(0.1)
    assert all(response.status == 200 for response in responses), "a request has failed"
    route_ids = node.get_route_ids("web")
    report_result(
        route_ids == ["canary"],
        f"routes: {route_ids}; requested starts: {requested_ids}; "
        f"responses: {dict(collections.Counter(response.body for response in responses))}; "
        f"longest request: {max(response.end_time - response.start_time for response in responses):.1f} s",
    )
