"""An agent with api-tls-file serves another host in plain text, and the command line cannot use TLS.

Promise: docs/security.md (a token travels to another host only in TLS, unless both sides have allow-plain-text).
Trigger: clients with a source address other than the agent's connect to an address that is not a loopback address.
Expected: lookups, writes and the status page get 403 in plain text. The command line and a follower work with TLS,
refuse a certificate of another authority, and use plain text only with the setting.
"""

# case: fixed K1017

import http.client
import os
import ssl
import subprocess

from harness import API_PORT, REQUEST_ERRORS, ZROUTE, Fleet, Node, report_result, wait_until
from polling import is_true_within
from tls_support import create_certificates, create_token_file

AGENT_IP, CLIENT_IP, TOKEN = "192.0.2.1", "192.0.2.2", "write-token-0123456789"
ADDRESS = f"{AGENT_IP}:{API_PORT}"
REQUESTS = [("GET", "/v1/routes/web"), ("DELETE", "/v1/instances/absent"), ("GET", "/")]


def send_request(method: str, path: str, has_tls: bool) -> int | None:
    options = {"timeout": 10, "source_address": (CLIENT_IP, 0)}
    if has_tls:
        context = ssl.create_default_context(cafile=authority_file)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection(AGENT_IP, API_PORT, context=context, **options)
    else:
        connection = http.client.HTTPConnection(AGENT_IP, API_PORT, **options)
    try:
        connection.request(method, path, headers={"Authorization": f"Bearer {TOKEN}"})
        return connection.getresponse().status
    except REQUEST_ERRORS:
        return None


def run_command(arguments: str, **variables: str) -> int:
    command = [ZROUTE, *arguments.split(), f"--api-token-file={token_file}"]
    return subprocess.run(command, env={**os.environ, **variables}, capture_output=True, input=b"").returncode


def is_follower_ready(name: str, ip: str, *options: str) -> bool:
    follower = Node(fleet, name, "", ip)
    arguments = [ZROUTE, "follow", f"--upstream={ADDRESS}", f"--upstream-token-file={token_file}", *options]
    arguments += [f"--table-path={fleet.directory / name}.table", f"--api-addr={ip}:{API_PORT}"]
    process = subprocess.Popen(arguments, stderr=subprocess.DEVNULL)
    is_true_within(lambda: process.poll() is not None or follower.is_ready(), 20)
    return process.poll() is None and follower.is_ready()


def start_agent() -> None:
    agent.start(bootstrap=True)
    wait_until(lambda: send_request("GET", "/v1/ready", True) == 200, 30, "the agent is ready")


for local_ip in (AGENT_IP, CLIENT_IP):
    subprocess.run(["ip", "address", "add", f"{local_ip}/32", "dev", "lo"], check=True)
fleet = Fleet(1)
agent, other_directory = fleet.nodes[0], fleet.directory / "other"
other_directory.mkdir()
authority_file, tls_file = create_certificates(fleet.directory, AGENT_IP)
other_authority_file, _ = create_certificates(other_directory, AGENT_IP)
token_file = create_token_file(fleet.directory / "write.token", TOKEN)
agent.extra_arguments += [f"--api-addr={ADDRESS}", f"--api-tls-file={tls_file}", f"--api-token-file={token_file}"]
with_tls = f"--api-addr=https://{ADDRESS} --api-ca-file={authority_file}"
try:
    start_agent()
    # Each is the actual result and the expected one.
    results = {
        "requests with TLS": ([send_request(*request, True) for request in REQUESTS], [200] * 3),
        "requests in plain text": ([send_request(*request, False) for request in REQUESTS], [403] * 3),
        "commands with TLS": (
            [run_command(f"{name} {with_tls}") for name in ("drain", "instances", "history")],
            [0] * 3,
        ),
        "another authority": (
            run_command(f"status {with_tls.replace(str(authority_file), str(other_authority_file))}"),
            3,
        ),
        "no authority": (run_command(f"status --api-addr=https://{ADDRESS}"), 2),
        "command in plain text": (run_command(f"status --api-addr={ADDRESS}"), 2),
        "follower with TLS": (is_follower_ready("tls", "127.2.0.1", f"--upstream-ca-file={authority_file}"), True),
        "follower in plain text": (is_follower_ready("plain", "127.2.0.2"), False),
    }
    if all(actual == expected for actual, expected in results.values()):
        agent.kill()
        agent.extra_arguments.append("--allow-plain-text")
        start_agent()
        results |= {
            "allowed requests": ([send_request(*request, False) for request in REQUESTS], [200] * 3),
            "allowed command": (run_command(f"instances --api-addr={ADDRESS}", ZROUTE_ALLOW_PLAIN_TEXT="1"), 0),
            "allowed follower": (is_follower_ready("allowed", "127.2.0.3", "--allow-plain-text"), True),
        }
finally:
    fleet.__exit__()
failures = {name: result for name, result in results.items() if result[0] != result[1]}
report_result(bool(failures), f"{len(results)} checks; actual and expected results of those that failed: {failures}")
