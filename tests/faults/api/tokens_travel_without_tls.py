"""An agent with api-tls-file accepts tokens in plain text, and the follower and the command line send them that way.

Promise: docs/security.md (the network is not trusted, and a party on the path cannot read or forge traffic; "across an
untrusted network, set api-tls-file and connect with TLS").
Trigger: the agent has api-tls-file and is reached through a relay on an address that is not a loopback address. A
follower has a token and the default settings, which lack upstream-ca-file. With --cli, `zroute status` has the write
token, and is tried with https:// first.
Expected: the relay sees no token, because the client uses TLS or refuses to connect.
--control gives the follower upstream-ca-file.
"""

# case: fixed K1017
# case: fixed K1017 -- --cli

import json
import socket
import subprocess
import sys
import threading

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, Node, report_result, wait_until
from polling import is_true_within
from tls_support import create_certificates, create_token_file

RELAY_IP, READ_TOKEN, WRITE_TOKEN = "192.0.2.1", "read-token-0123456789", "write-token-0123456789"
captured = bytearray()


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    while data := source.recv(65536):
        captured.extend(data)
        destination.sendall(data)


def relay_connections(listener: socket.socket) -> None:
    while True:
        sockets = listener.accept()[0], socket.create_connection((agent.ip, API_PORT))
        for arguments in (sockets, sockets[::-1]):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def run_status(address: str, *options: str) -> "subprocess.CompletedProcess[str]":
    arguments = [ZROUTE, "status", f"--api-addr={address}", f"--api-token-file={write_token_file}", *options]
    return subprocess.run(arguments, capture_output=True, text=True)


subprocess.run(["ip", "address", "add", f"{RELAY_IP}/32", "dev", "lo"], check=True)
fleet = Fleet(1)
agent = fleet.nodes[0]
authority_file, tls_file = create_certificates(fleet.directory, RELAY_IP)
read_token_file = create_token_file(fleet.directory / "read.token", READ_TOKEN)
write_token_file = create_token_file(fleet.directory / "write.token", WRITE_TOKEN)
agent.extra_arguments += [f"--api-tls-file={tls_file}", f"--api-token-file={write_token_file}"]
agent.extra_arguments += [f"--api-read-token-file={read_token_file}"]
try:
    agent.start(bootstrap=True)
    wait_until(lambda: run_status(f"{agent.ip}:{API_PORT}").returncode == 0, 30, "the agent is ready")
    threading.Thread(target=relay_connections, args=(socket.create_server((RELAY_IP, API_PORT)),), daemon=True).start()
    if "--cli" in sys.argv and not IS_CONTROL:
        with_tls = run_status(f"https://{RELAY_IP}:{API_PORT}")
        result = with_tls if with_tls.returncode == 0 else run_status(f"{RELAY_IP}:{API_PORT}")
        details = f"with https://: {with_tls.stderr.splitlines()[:1]}; without: {result.returncode} {result.stderr!r}"
    else:
        follower = Node(fleet, "follower", "", "127.2.0.1")
        arguments = [ZROUTE, "follow", f"--upstream={RELAY_IP}:{API_PORT}", f"--upstream-token-file={read_token_file}"]
        arguments += [f"--table-path={follower.table_path}", f"--api-addr={follower.ip}:{API_PORT}"]
        arguments += [f"--upstream-ca-file={authority_file}"] if IS_CONTROL else []
        follower.process = subprocess.Popen(arguments, stderr=subprocess.DEVNULL)
        is_ready = is_true_within(follower.is_ready, 10)
        assert is_ready or not IS_CONTROL, "the follower does not connect with TLS"
        warnings = json.dumps(follower.get_json("/v1/status")["warnings"]) if is_ready else "none"
        details = f"the follower is ready: {is_ready}; its warnings: {warnings}"
finally:
    fleet.__exit__()
seen_tokens = [token for token in (READ_TOKEN, WRITE_TOKEN) if token.encode() in captured]
report_result(bool(seen_tokens), f"the relay has read {seen_tokens}; {details}")
