"""Over TLS, the agent drops the write of a client that has shut down only its sending side.

Promise: docs/api.md ("A client that shuts down only its sending side is still connected, and gets its reply"); RFC
8446, section 6.1 (close_notify closes one direction).
Trigger: a client sends a stop over TLS 1.3, then close_notify, and shuts down its sending side, as `socat` does at the
end of its input.
Expected: each of 20 such writes gets 200.
--control sends the same without TLS.
"""

# case: fixed K1076

import contextlib
import json
import socket
import ssl

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from tls_support import create_certificates

WRITE_COUNT = 20


def send_with_tls(connection: socket.socket, request: bytes) -> bytes:
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = ssl.create_default_context(cafile=authority_file).wrap_bio(incoming, outgoing, server_hostname=agent.ip)
    while True:
        try:
            session.do_handshake()
            break
        except ssl.SSLWantReadError:
            connection.sendall(outgoing.read())
            incoming.write(connection.recv(65536))
    session.write(request)
    with contextlib.suppress(ssl.SSLWantReadError):
        session.unwrap()
    connection.sendall(outgoing.read())
    connection.shutdown(socket.SHUT_WR)
    incoming.write(connection.makefile("rb").read())
    response = b""
    while b"\r\n" not in response:
        response += session.read(65536)
    return response


def send_without_tls(connection: socket.socket, request: bytes) -> bytes:
    connection.sendall(request)
    connection.shutdown(socket.SHUT_WR)
    return connection.makefile("rb").read()


fleet = Fleet(1)
agent = fleet.nodes[0]
authority_file, tls_file = create_certificates(fleet.directory, agent.ip)
agent.extra_arguments.append(f"--api-tls-file={tls_file}")
with fleet:
    agent.commit_changes([make_upsert(f"web-{index}", "web") for index in range(WRITE_COUNT)])
    statuses = []
    for index in range(WRITE_COUNT):
        body = json.dumps({"ids": [f"web-{index}"]})
        request = f"POST /v1/stop HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        with socket.create_connection((agent.ip, API_PORT), timeout=10) as connection:
            statuses.append(int((send_without_tls if IS_CONTROL else send_with_tls)(connection, request).split()[1]))
    counts = {status: statuses.count(status) for status in set(statuses)}
    report_result(
        counts != {200: WRITE_COUNT}, f"statuses: {counts}; still routed: {len(agent.get_route_ids('web'))} instances"
    )
