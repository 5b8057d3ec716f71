"""K1231: with a split, a request that meets a suspension waits 10 s although its instance has started again at once.

Promise: docs/recipes.md#canary: the canary takes the other side's requests "only once a start has timed out".
Trigger: the canary runs. The only main instance fails a request because it is being suspended, and its row is `suspended`
by then. The orchestrator starts it again within milliseconds.
Expected: the restarted instance answers the request at once, as it does without a canary.
Got: the request waits 10 s, and then goes to the canary.
Cause: the branch of `find_route` for a split leaves the instance in `failures.routes`, so `wait_for_route` ignores it.
The loop below that branch removes it.
--control has no canary.
"""

# case: fixed K1231

import http.server
import threading

from example_proxy import START_URL, send_proxy_request, start_example_proxy, start_orchestrator
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

MAIN_IP, CANARY_IP, BACKEND_PORT, MAX_DURATION_S = "127.2.0.1", "127.2.0.2", 9000, 5
main_row = make_upsert("main", "web", address=f"{MAIN_IP}:{BACKEND_PORT}")
canary_row = make_upsert("canary", "web", address=f"{CANARY_IP}:{BACKEND_PORT}", metadata={"release": "v2"})
has_suspended = threading.Event()


class BackendHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        ip = self.server.server_address[0]
        if ip == MAIN_IP and not has_suspended.is_set():
            # The connection closes without a response.
            has_suspended.set()
            node.commit_changes([{**main_row, "state": "suspended"}])
            return
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"main" if ip == MAIN_IP else b"canary")

    def log_message(self, *_):
        pass


with Fleet(1) as fleet:
    [node] = fleet.nodes
    for backend_ip in (MAIN_IP, CANARY_IP):
        server = http.server.ThreadingHTTPServer((backend_ip, BACKEND_PORT), BackendHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    started_ids = start_orchestrator(fleet, boot_time_s=0.05)
    node.commit_changes([main_row] if IS_CONTROL else [main_row, canary_row])
    run_checked(node, "wait")
    start_example_proxy(node, "--start-url", START_URL, "--split", "release:v2:5")
    while not has_suspended.is_set():
        response = send_proxy_request("web")
        assert response.status == 200, f"a request has got status {response.status}"
    duration_s = response.end_time - response.start_time
    report_result(
        duration_s > MAX_DURATION_S, f"{response.body} answered after {duration_s:.1f} s; started: {started_ids}"
    )
