"""A transaction that replaces an app's instances can leave nginx with only placeholders, so it answers 502 for 1 s.

Promise (docs/proxies.md, docs/guarantees.md): the example fails no request while a healthy instance exists, and the
changes of one transaction to one app become visible together.
Trigger: one transaction stops the instance of an app and starts one on another port, between nginx's SRV queries and its
address queries. A DNS relay holds the address queries for 50 ms to place it there.
Expected: every request gets 200, a POST with its body, and none reaches the stopped instance after 1.4 s.
--control commits the transaction at another time.
"""

# case: fixed timed K251

import http.client
import queue
import socket
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from connectors_support import APP, PROXY_PORTS, create_fleet, start_proxy
from harness import make_upsert, report_result

MAX_DELAY_S, PORTS, BODY = 1.4, (9001, 9002, 9003), b"x" * 100_000
RELAY_PORT, SRV_QUERY_SUFFIX = 8601, b"\x00\x21\x00\x01"
transactions, commit_times = queue.SimpleQueue(), queue.SimpleQueue()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n%d %d" % (self.server.server_port, len(body)))


def make_row(port, state):
    return make_upsert(f"i{port}", APP, state, address=f"127.0.0.2:{port}")


def relay_queries():
    with socket.socket(type=socket.SOCK_DGRAM) as listener, socket.socket(type=socket.SOCK_DGRAM) as agent_socket:
        listener.bind(("127.0.0.1", RELAY_PORT))
        agent_socket.connect(("127.0.0.1", 8600))
        while True:
            query, sender = listener.recvfrom(512)
            is_trigger = query.endswith(SRV_QUERY_SUFFIX) == ("--control" in sys.argv)
            if is_trigger and not transactions.empty():
                time.sleep(0.05)
                node.commit_changes(transactions.get())
                commit_times.put(time.monotonic())
            agent_socket.send(query)
            listener.sendto(agent_socket.recv(512), sender)


def send_post():
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS["nginx"], timeout=10)
    connection.request("POST", "/", BODY)
    response = connection.getresponse()
    return response.status, response.read().decode()


for port in PORTS:
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.2", port), Handler).serve_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    node, failures = fleet.nodes[0], []
    node.commit_changes([make_row(PORTS[0], "running")])
    threading.Thread(target=relay_queries, daemon=True).start()
    start_proxy(fleet, "nginx", [("127.0.0.1:8600", f"127.0.0.1:{RELAY_PORT}")])
    for old_port, new_port in zip(PORTS, PORTS[1:]):
        time.sleep(0.3)
        transactions.put([make_row(old_port, "stopped"), make_row(new_port, "running")])
        commit_time = commit_times.get(timeout=10)
        while (elapsed_s := time.monotonic() - commit_time) < 2:
            expected_ports = [new_port] if elapsed_s > MAX_DELAY_S else [old_port, new_port]
            if (result := send_post()) not in [(200, f"{port} {len(BODY)}") for port in expected_ports]:
                failures.append(result)
            time.sleep(0.02)
    placeholder_count = (fleet.directory / "nginx.log").read_text().count("connect() to 255.255.255.255")
    assert placeholder_count or "--control" in sys.argv, "no transaction fell between the queries"
    report_result(
        bool(failures), f"{len(failures)} failures: {set(failures)}; connections to placeholders: {placeholder_count}"
    )
