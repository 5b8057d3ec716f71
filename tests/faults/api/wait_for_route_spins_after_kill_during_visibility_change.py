"""A wait for a route spins without a timeout, and freezes its proxy, once the agent stops within a visibility change.

Promise (docs/route-table.md#guarantees): a lookup never waits for the agent, "which may be paused or killed at any
instruction". (zroute.h): zroute_wait_for_route blocks for at most `timeout_ms`, and does not poll. (docs/proxies.md):
the example proxy serves the last known routes while the agent is down.
Trigger: the agent is killed while it changes an owner's visibility, here for a peer's drain. A hardware watchpoint of
gdb selects the instruction. With --signals, SIGSTOP is repeated during drains until it arrives there, and needs no
debugger.
Expected: a wait of 200 ms for a suspended app returns after 200 ms, and the proxy keeps serving another app.
Got: IS_CHANGING_TOPOLOGY stays set, so each app stamp is a new random value and AppChange is always ready. The loop of
wait_for_route_async never yields or checks its timeout. The C call uses a whole core until the agent runs again, and
one request for a sleeping app on each worker thread stops the example proxy from serving any request.
--control kills the agent after the drain.
"""

# case: fixed K1016

import ctypes
import http.client
import http.server
import itertools
import mmap
import os
import random
import socket
import subprocess
import sys
import time

from disks import mount_tmpfs
from harness import API_PORT, BIN_DIRECTORY, IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from library_client import Table, wrap_string
from workloads import start_thread

# The offset of the header word IS_CHANGING_TOPOLOGY.
FLAG_OFFSET = 14 * 8
PROXY_ADDRESS, PROXY_THREAD_COUNT, WAIT_TIMEOUT_MS, OBSERVATION_S = ("127.0.0.9", 8080), 2, 200, 6


class Backend(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")

    do_POST = do_GET


def request_app(app: str, timeout_s: float) -> int | None:
    connection = http.client.HTTPConnection(*PROXY_ADDRESS, timeout=timeout_s)
    try:
        connection.request("GET", "/", headers={"Host": app})
        return connection.getresponse().status
    except REQUEST_ERRORS:
        return None


def kill_at_watchpoint() -> None:
    inode = str(agent.table_path.stat().st_ino)
    with open(f"/proc/{agent.process.pid}/maps") as file:
        mappings = [line.split() for line in file]
    address = next(fields[0] for fields in mappings if fields[4] == inode and "w" in fields[1]).split("-")[0]
    commands = [
        "set language c",
        f"watch *(long *)(0x{address} + {FLAG_OFFSET})",
        "shell echo armed",
        "continue",
        "kill",
    ]
    arguments = ["gdb", "-nx", "-batch", "-readnever", "-p", str(agent.process.pid)]
    debugger = subprocess.Popen([*arguments, *(f"-ex={it}" for it in commands)], stdout=subprocess.PIPE, text=True)
    assert "armed\n" in debugger.stdout, "gdb has not attached"
    peer.send_request("PUT", "/v1/drain")
    debugger.communicate(timeout=20)


def toggle_drain() -> None:
    connection = http.client.HTTPConnection(agent.ip, API_PORT)
    for method in itertools.cycle(["PUT", "DELETE"]):
        connection.request(method, "/v1/drain")
        connection.getresponse().read()


def pause_at_random_times() -> None:
    if os.fork() == 0:
        try:
            toggle_drain()
        finally:
            os._exit(0)
    deadline = time.monotonic() + 60
    for pause_count in itertools.count(1):
        assert time.monotonic() < deadline, f"none of {pause_count} pauses has met a visibility change"
        time.sleep(random.uniform(0, 0.0002))
        agent.pause()
        os.waitpid(agent.process.pid, os.WUNTRACED)
        if header[FLAG_OFFSET]:
            return print(f"pause {pause_count} has met a visibility change")
        agent.resume()


def wait_for_route() -> None:
    start = time.monotonic()
    table.library.zroute_wait_for_route(table.handle, wrap_string("shop"), None, ctypes.c_uint64(WAIT_TIMEOUT_MS))
    wait_durations_s.append(round(time.monotonic() - start, 2))


start_thread(http.server.ThreadingHTTPServer(("127.0.0.2", 8080), Backend).serve_forever)
fleet = Fleet(3)
agent, peer, owner = fleet.nodes
agent.data_directory = mount_tmpfs(fleet.directory / "memory", "256m") / "data"
with fleet:
    owner.commit_changes([make_upsert("shop-1", "shop", "suspended"), make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    with open(agent.table_path, "rb") as file:
        header = mmap.mmap(file.fileno(), mmap.PAGESIZE, prot=mmap.PROT_READ)
    arguments = ["--table-path", agent.table_path, "--listen-addr", "{}:{}".format(*PROXY_ADDRESS)]
    arguments += [f"--threads={PROXY_THREAD_COUNT}", "--start-url=http://127.0.0.2:8080/{id}"]
    subprocess.Popen([BIN_DIRECTORY / "zroute-example-proxy", *arguments], stdout=subprocess.DEVNULL)
    wait_until(lambda: request_app("web", 1) == 200, 10, "the proxy serves")

    if IS_CONTROL:
        peer.send_request("PUT", "/v1/drain")
        fleet.wait_for_equal_digests(10)
    elif "--signals" in sys.argv:
        pause_at_random_times()
    else:
        kill_at_watchpoint()
    agent.kill()
    assert IS_CONTROL or header[FLAG_OFFSET], "the kill has missed the visibility change"
    assert request_app("web", 2) == 200, "the proxy does not serve the last known route"

    table, wait_durations_s, start_cpu_s = Table(agent.table_path), [], time.process_time()
    start_thread(wait_for_route)
    sleeping_requests = []
    for _ in range(PROXY_THREAD_COUNT):
        sleeping_requests.append(socket.create_connection(PROXY_ADDRESS))
        sleeping_requests[-1].sendall(b"GET / HTTP/1.1\r\nHost: shop\r\n\r\n")
        time.sleep(0.3)
    status = request_app("web", OBSERVATION_S)
    report_result(
        not wait_durations_s or status != 200,
        f"the wait of {WAIT_TIMEOUT_MS} ms "
        + (f"took {wait_durations_s[0]} s" if wait_durations_s else f"has not returned after {OBSERVATION_S} s")
        + f" and used {time.process_time() - start_cpu_s:.1f} s of CPU time; "
        + f"a request for web got {status or 'no response'}",
    )
