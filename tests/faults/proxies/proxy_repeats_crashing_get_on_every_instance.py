"""One GET that crashes its instance is repeated on more than four instances, up to all of the app.

Promise (docs/guarantees.md, docs/proxies.md): the Go proxy tries at most four instances for a request (maxAttempts); an
example's retries are safe.
Trigger: 12 or 40 instances have served requests. One GET makes each instance that receives it close its connections and
its listener.
Expected: at most MAX_ATTEMPTS instances receive it, and the next request succeeds. The argument is go, rust or caddy.
--control answers the GET with 500 instead of crashing.
"""

# case: fixed K70 -- caddy
# case: fixed K72 -- go

import asyncio
import http.client
import subprocess
import sys
import threading

from connectors_backend import BackendProtocol
from connectors_support import PROXY_PORTS, create_fleet, get_address, send_request, start_proxy, write_instances
from harness import BIN_DIRECTORY, SOURCE_DIRECTORY, report_result
from library_client import build_go_program

# Caddy uses at most 14 instances. The Go proxy counts an attempt only if it picks a crashed instance again.
INSTANCE_COUNT, MAX_ATTEMPTS = (12 if sys.argv[1] == "caddy" else 40), 4
proxy_name, receivers = sys.argv[1], set()


class InstanceProtocol(BackendProtocol):
    def data_received(self, data):
        address = "{}:{}".format(*self.transport.get_extra_info("sockname"))
        self.body = address.encode()
        if data.startswith(b"GET /crash"):
            if "--control" in sys.argv:
                self.transport.write(b"HTTP/1.1 500 Error\r\nContent-Length: 0\r\n\r\n")
                return
            receivers.add(address)
            servers[address].close()
        if address in receivers:
            self.transport.close()
        else:
            super().data_received(data)


loop = asyncio.new_event_loop()
servers = {
    address: loop.run_until_complete(loop.create_server(InstanceProtocol, *address.split(":")))
    for address in map(get_address, range(INSTANCE_COUNT))
}
threading.Thread(target=loop.run_forever, daemon=True).start()
with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    write_instances(node, range(INSTANCE_COUNT))
    if proxy_name in PROXY_PORTS:
        start_proxy(fleet, proxy_name)
    else:
        program = (
            build_go_program(SOURCE_DIRECTORY / "examples/go", fleet.directory)
            if proxy_name == "go"
            else BIN_DIRECTORY / "zroute-example-proxy"
        )
        proxy = subprocess.Popen([program, "--table-path", node.table_path], stdout=subprocess.PIPE)
        assert proxy.stdout.readline().startswith(b"listening")
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS.get(proxy_name, 8080), timeout=30)
    bodies = {send_request(connection).body for _ in range(800)}
    assert bodies == set(servers), bodies
    send_request(connection, "/crash")
    statuses = {send_request(connection).status for _ in range(3)}
    report_result(
        len(receivers) > MAX_ATTEMPTS,
        f"one GET crashed {len(receivers)} of {INSTANCE_COUNT} instances; the next requests got {statuses}",
    )
