"""A proxy's retries must deliver a POST whole, and never repeat one that an instance has received.

Promise (docs/guarantees.md, docs/proxies.md, examples/nginx/nginx.conf): an example fails no request while a healthy
instance exists, and its retries are safe.
Trigger: an app starts after it had no instance; the nearest region refuses connections; an instance closes one after a
request.
Expected: 200 with the body in the first two cases, and one delivery in the third. The argument is haproxy, nginx or
caddy.
"""

# case: fixed K70 -- caddy
# case: fixed K119 -- nginx

import contextlib
import http.client
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from connectors_support import APP, PROXY_PORTS, create_fleet, start_proxy
from harness import make_upsert, report_result

BODY = b"x" * 100_000
proxy_name, received_paths = sys.argv[1], []


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        received_paths.append(self.path)
        if self.path != "/crash":
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


def send_post(path: str) -> int:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY_PORTS[proxy_name], timeout=20)) as connection:
        connection.request("POST", path, BODY, {"Host": APP})
        response = connection.getresponse()
        assert response.status != 200 or response.read() == BODY
        return response.status


for port in (9001, 9002):
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.2", port), Handler).serve_forever, daemon=True).start()
with create_fleet(["nrt", "syd"]) as fleet:
    nearest_owner, distant_owner = fleet.nodes
    start_proxy(fleet, proxy_name, waits_for_route=False)
    time.sleep(2)
    distant_owner.commit_changes([make_upsert(f"i{port}", APP, address=f"127.0.0.2:{port}") for port in (9001, 9002)])
    time.sleep(4)
    statuses = [send_post("/"), send_post("/crash")]
    nearest_owner.commit_changes([make_upsert("refusing", APP, address="127.0.0.2:9003")])
    time.sleep(8)
    statuses += [send_post("/"), send_post("/crash")]
    crash_count = received_paths.count("/crash")
    report_result(
        statuses != [200, 502, 200, 502] or crash_count != 2, f"statuses {statuses}; {crash_count} deliveries of 2"
    )
