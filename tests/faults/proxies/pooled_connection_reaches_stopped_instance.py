"""The example proxies send one app's requests to a stopped instance of another app, after its address was reused.

Promise (P6, docs/guarantees.md, docs/proxies.md): once a server has seen that an instance stopped, it never routes to
it.
Trigger: no fault. Instance "old" is written as stopped. It closes its listening socket, but still serves its open
connections, as in a graceful shutdown. 3 s later instance "new" starts on the same address: of another app for the Rust
and Go proxies, and of the same app for the others, whose examples route one app.
Expected: "new" answers every later request. Got: "old" does, on a connection that the proxy pools by address.
--control gives "new" another port. --go, --nginx, --haproxy, --caddy and --envoy select a proxy other than the Rust
one.
"""

# case: fixed K109
# case: fixed K109 -- --go
# case: fixed K109 -- --nginx
# case: fixed K109 -- --caddy

import http.client
import subprocess
import sys
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from connectors_support import APP, PROXY_PORTS, create_fleet, send_request, start_proxy
from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, make_upsert, report_result
from library_client import build_go_program


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n" + self.server.instance_id.encode())


def start_instance(instance_id: str, app: str, port: int) -> ThreadingHTTPServer:
    server = ThreadingHTTPServer(("127.0.0.2", port), Handler)
    server.instance_id = instance_id
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    node.commit_changes([make_upsert(instance_id, app, address=f"127.0.0.2:{port}")])
    return server


proxy_name = next((name for name in PROXY_PORTS if f"--{name}" in sys.argv), None)
with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    old_server = start_instance("old", APP, 9001)
    if proxy_name:
        start_proxy(fleet, proxy_name)
    else:
        program = BIN_DIRECTORY / "zroute-example-proxy"
        if "--go" in sys.argv:
            program = build_go_program(SOURCE_DIRECTORY / "examples/go", fleet.directory)
        proxy = subprocess.Popen([program, "--table-path", node.table_path], stdout=subprocess.PIPE)
        assert proxy.stdout.readline().startswith(b"listening")
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS.get(proxy_name, 8080), timeout=10)
    assert send_request(connection).body == "old"

    node.commit_changes([make_upsert("old", APP, "stopped", address="127.0.0.2:9001")])
    old_server.shutdown()
    old_server.socket.close()
    time.sleep(3)
    assert send_request(connection).status != 200, "the proxy has not seen the stop"
    new_app = APP if proxy_name else "search"
    start_instance("new", new_app, 9002 if "--control" in sys.argv else 9001)
    time.sleep(3)
    counts = Counter(send_request(connection, host=new_app).body for _ in range(100))
    assert counts["old"] or counts["new"], counts
    report_result(counts["old"] > 0, f"100 requests for {new_app}, 6 s after the stop, were answered by {dict(counts)}")
