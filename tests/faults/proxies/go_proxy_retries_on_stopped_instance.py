"""The Go example proxy sends a failed GET again to the same instance, after its agent has seen that instance stop.

Promise (P6, docs/guarantees.md): the proxy "never retries on one that has stopped meanwhile".

Trigger: a GET is in progress on a kept-alive connection to instance "old". The orchestrator writes "old" as stopped and
"new" as running, the write is acknowledged, and "old" then closes the connection without a response.
Expected: the retry goes to "new", and "old" gets no further request.
Got: http.Transport repeats the request to the same address by itself, without a lookup, and "old" answers it.
--control leaves out the earlier request, so that the connection is new. Needs Go 1.24 or later in PATH.
"""

# case: fixed K72

import http.client
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, Fleet, make_upsert, report_result
from library_client import build_go_program

is_control = "--control" in sys.argv
has_request, is_stopped = threading.Event(), threading.Event()
requests_after_stop = []


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        name = self.server.instance_name
        if is_stopped.is_set():
            requests_after_stop.append(name)
        elif self.path == "/slow":
            has_request.set()
            is_stopped.wait(20)
            self.close_connection = True
            return
        self.send_response(200)
        self.send_header("Content-Length", str(len(name)))
        self.end_headers()
        self.wfile.write(name.encode())

    def log_message(self, *_) -> None:
        pass


def send_get(path: str) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection("127.0.0.1", 8080, timeout=30)
    connection.request("GET", path, headers={"Host": "web"})
    response = connection.getresponse()
    return response.status, response.read()


for name, port in (("old", 9001), ("new", 9002)):
    server = ThreadingHTTPServer(("127.0.0.2", port), Handler)
    server.instance_name = name
    threading.Thread(target=server.serve_forever, daemon=True).start()

with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("old", "web", address="127.0.0.2:9001")])
    program = (
        BIN_DIRECTORY / "zroute-example-proxy"
        if "--rust" in sys.argv
        else build_go_program(SOURCE_DIRECTORY / "examples/go", fleet.directory)
    )
    proxy = subprocess.Popen([program, "--table-path", node.table_path], stdout=subprocess.PIPE)
    assert proxy.stdout.readline().startswith(b"listening")
    if not is_control:
        assert send_get("/") == (200, b"old")
    responses = []
    client = threading.Thread(target=lambda: responses.append(send_get("/slow")))
    client.start()
    assert has_request.wait(10)
    node.commit_changes(
        [
            make_upsert("old", "web", "stopped", address="127.0.0.2:9001"),
            make_upsert("new", "web", address="127.0.0.2:9002"),
        ]
    )
    assert node.get_route_ids("web") == ["new"]
    time.sleep(1)
    is_stopped.set()
    client.join()
    proxy.kill()
    report_result(
        "old" in requests_after_stop,
        f"requests after the stop went to {requests_after_stop}; the client got {responses}",
    )
