"""The Envoy example does not retry a request with a body above 1 MiB after a failed connection, although no instance got it.

Promise (docs/proxies.md, examples/envoy/envoy.yaml): after a failed connection the request goes to another instance, so none
fails while a healthy instance exists.
Trigger: one of two instances drops packets, as on a crashed server that is not yet dead. --refuse resets them instead.
Eight POSTs of 4 MiB (--mib N) are sent in turn. --proxy NAME selects another example.
Expected: all get 200.
--control sends 64 KiB.
"""

# case: fixed K431
# case: fixed K431 -- --refuse
# case: open-strict K434 -- --mib 128

import contextlib
import http.client
import http.server
import sys
import threading
import time

from connectors_support import APP, PROXY_PORTS, create_fleet, start_proxy, write_instances
from harness import IS_CONTROL, REQUEST_ERRORS, report_result, run_nft

PROXY_NAME = sys.argv[sys.argv.index("--proxy") + 1] if "--proxy" in sys.argv else "envoy"
BODY_MIB = int(sys.argv[sys.argv.index("--mib") + 1]) if "--mib" in sys.argv else 4
BODY = bytes(64 << 10 if IS_CONTROL else BODY_MIB << 20)


class UploadHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response_only(200)
        self.send_header("Content-Length", "0")
        self.send_header("Connection", "close")
        self.end_headers()

    do_GET = do_POST


def send_upload():
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY_PORTS[PROXY_NAME], timeout=20)) as connection:
        try:
            connection.request("POST", "/", BODY, {"Host": APP})
            return connection.getresponse().status
        except REQUEST_ERRORS as error:
            return type(error).__name__


threading.Thread(
    target=http.server.ThreadingHTTPServer(("0.0.0.0", 9000), UploadHandler).serve_forever, daemon=True
).start()
with create_fleet(["nrt"]) as fleet:
    write_instances(fleet.nodes[0], range(2))
    start_proxy(fleet, PROXY_NAME)
    time.sleep(1)
    assert [send_upload() for _ in range(4)] == [200] * 4, "an upload failed without a fault"
    action = "reject with tcp reset" if "--refuse" in sys.argv else "drop"
    run_nft(f"add rule ip faults input ip daddr 127.2.0.1 tcp dport 9000 {action}")
    statuses = [send_upload() for _ in range(8)]
    report_result(set(statuses) != {200}, f"{PROXY_NAME} answered with {statuses}")
