"""Real proxies with the configurations of examples/, a backend, and a recording HTTP load, on harness.py.

haproxy, nginx (1.27.3 or later), caddy and envoy are taken from PATH. Only the listening port of an example is replaced.
"""

import collections
import contextlib
import http.client
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from harness import REQUEST_ERRORS, SOURCE_DIRECTORY, Fleet, Node, make_upsert, wait_until

APP = "checkout"
PROXY_PORTS = {"haproxy": 8080, "nginx": 8081, "caddy": 8082, "envoy": 8083}
EXAMPLE_FILES = {"haproxy": "haproxy.cfg", "nginx": "nginx.conf", "caddy": "Caddyfile", "envoy": "envoy.yaml"}


class Response(NamedTuple):
    start_time: float
    end_time: float
    status: int  # 0 after a connection error or timeout
    body: str


def create_fleet(regions: Sequence[str]) -> Fleet:
    """Return a fleet with one node for each entry of regions. The first has the DNS and xDS addresses of the examples."""
    fleet = Fleet(len(regions), regions)
    fleet.nodes[0].extra_arguments += ["--dns-addr", "127.0.0.1:8600", "--xds-addr", "127.0.0.1:18000"]
    # Go takes its resolver's timeouts from this file. The mount is private to the script's namespace.
    resolver_file = fleet.directory / "resolv.conf"
    resolver_file.write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", resolver_file, "/etc/resolv.conf"], check=True)
    return fleet


def get_address(index: int) -> str:
    return f"127.2.{index // 250}.{index % 250 + 1}:9000"


def write_instances(owner: Node, indexes: Iterable[int], state: str = "running", app: str = APP) -> None:
    owner.commit_changes([make_upsert(f"i{index}", app, state, address=get_address(index)) for index in indexes])


def wait_for_dns_proxies(owner: Node) -> None:
    """Wait as docs/deployment.md prescribes after a write on owner: `zroute wait`, plus 2 s."""
    owner.run_cli("wait", "--wait-timeout", "30", check=True)
    time.sleep(2)


def start_backend() -> "subprocess.Popen[bytes]":
    process = subprocess.Popen(
        [sys.executable, Path(__file__).with_name("connectors_backend.py")], stdout=subprocess.PIPE
    )
    assert process.stdout and process.stdout.readline(), "the backend did not start"
    return process


def send_request(connection: http.client.HTTPConnection, path: str = "/", host: str = APP) -> Response:
    start_time = time.monotonic()
    try:
        connection.request("GET", path, headers={"Host": host})
        response = connection.getresponse()
        status, body = response.status, response.read().decode()
    except REQUEST_ERRORS as error:
        connection.close()
        status, body = 0, repr(error)
    return Response(start_time, time.monotonic(), status, body)


def probe_proxy(name: str, host: str = APP) -> Response:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY_PORTS[name], timeout=5)) as connection:
        return send_request(connection, host=host)


def start_proxy(
    fleet: Fleet, name: str, replacements: Sequence[tuple[str, str]] = (), waits_for_route: bool = True
) -> "subprocess.Popen[bytes]":
    directory = fleet.directory / name
    directory.mkdir(exist_ok=True)
    text = (SOURCE_DIRECTORY / "examples" / name / EXAMPLE_FILES[name]).read_text()
    for old, new in [("8080", str(PROXY_PORTS[name])), *replacements]:
        assert old in text, f"{old!r} is not in the example of {name}"
        text = text.replace(old, new)
    config_path = directory / EXAMPLE_FILES[name]
    config_path.write_text(text)
    arguments = {
        "haproxy": ["-f", config_path],
        "nginx": ["-p", directory, "-e", "stderr", "-c", config_path, "-g", "user root;"],
        "caddy": ["run", "--config", config_path],
        "envoy": ["-c", config_path, "--concurrency", "2", "--disable-hot-restart"],
    }[name]
    environment = {**os.environ, "XDG_DATA_HOME": str(directory), "XDG_CONFIG_HOME": str(directory), "GOMAXPROCS": "4"}
    with open(fleet.directory / f"{name}.log", "ab") as log:
        process = subprocess.Popen([name, *arguments], stdout=log, stderr=log, env=environment)
    if waits_for_route:
        wait_until(lambda: probe_proxy(name).status == 200, 30, f"{name} routes a request")
    return process


@contextlib.contextmanager
def record_load(
    name: str, client_count: int = 4, interval_s: float = 0.002, path: str = "/", host: str = APP
) -> Iterator[list[Response]]:
    """Send requests through the proxy name on client_count connections, and append each response to the yielded list."""
    responses: list[Response] = []
    stop_event = threading.Event()

    def run_client() -> None:
        connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS[name], timeout=30)
        while not stop_event.wait(interval_s):
            responses.append(send_request(connection, path, host))

    threads = [threading.Thread(target=run_client, daemon=True) for _ in range(client_count)]
    for thread in threads:
        thread.start()
    try:
        yield responses
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def count_failures(responses: Sequence[Response]) -> dict[int, int]:
    """Return the number of responses with each status other than 200."""
    return dict(collections.Counter(response.status for response in responses if response.status != 200))


def start_grpc_client(app: str = APP, has_options: bool = True) -> "subprocess.Popen[str]":
    """Start the example gRPC client. The Python interpreter needs grpcio."""
    directory = SOURCE_DIRECTORY / "examples" / "grpc"
    program = ["client.py"] if has_options else ["-Bc", "import client; client.CHANNEL_OPTIONS.clear(); client.main()"]
    return subprocess.Popen(
        [sys.executable, *program, app],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, "GRPC_XDS_BOOTSTRAP": str(directory / "bootstrap.json")},
    )


def send_grpc_call(client: "subprocess.Popen[str]") -> Response:
    start_time = time.monotonic()
    print(file=client.stdin, flush=True)
    line = client.stdout.readline().strip()
    return Response(start_time, time.monotonic(), 200 if line and not line.startswith("error") else 0, line)


@contextlib.contextmanager
def record_grpc_load(client: "subprocess.Popen[str]", interval_s: float = 0.005) -> Iterator[list[Response]]:
    responses: list[Response] = []
    stop_event = threading.Event()

    def run_client() -> None:
        while not stop_event.wait(interval_s):
            responses.append(send_grpc_call(client))

    thread = threading.Thread(target=run_client, daemon=True)
    thread.start()
    try:
        yield responses
    finally:
        stop_event.set()
        thread.join()


class SocketUnit:
    """Keeps the DNS and xDS sockets of the examples open across restarts of an agent, as systemd does (sd_listen_fds)."""

    def __init__(self, node: Node) -> None:
        udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        udp_socket.bind(("127.0.0.1", 8600))
        self.sockets = [udp_socket, *(socket.create_server(("127.0.0.1", port)) for port in (8600, 18000))]
        self.listener = socket.create_server(f"\0{node.name}", family=socket.AF_UNIX)
        launcher = (
            f"import os, socket, sys; client = socket.socket(socket.AF_UNIX); client.connect('\\0{node.name}');"
            "descriptors = socket.recv_fds(client, 1, 3)[1]; client.detach();"
            "[os.dup2(descriptor, 3 + index) for index, descriptor in enumerate(descriptors)]; os.close(6);"
            "os.environ.update(LISTEN_FDS='3', LISTEN_PID=str(os.getpid())); os.execvp(sys.argv[1], sys.argv[1:])"
        )
        self.command_prefix = [sys.executable, "-S", "-c", launcher]
        node.command_prefix += self.command_prefix
        threading.Thread(target=self.serve_descriptors, daemon=True).start()

    def serve_descriptors(self) -> None:
        while True:
            with self.listener.accept()[0] as connection:
                socket.send_fds(connection, [b"1"], [retained.fileno() for retained in self.sockets])
