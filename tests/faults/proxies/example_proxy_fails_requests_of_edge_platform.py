"""The example proxy cannot route by a custom domain, wake an app, spill over or run a canary.

Promise (docs/recipes.md): it does all four from the table alone, with no failed request.
Trigger: two proxies in one region get requests for three apps. Meanwhile the sleeping app is suspended again and again,
a region loses instances and gets them back, and a canary starts in another region and is rolled back.
Expected: every response is 200 from an instance of the host's app. A suspended instance gets no request before it is
started, and each wake starts one. The shares of the remote region and of the canary are those of the policy.
With --followers, each proxy reads a follower's table.
"""

# case: fixed K781
# case: fixed K781 -- --followers

import http.client
import http.server
import itertools
import subprocess
import sys
import threading
import time
from collections.abc import Iterable

from connectors_support import Response, get_address, send_request, start_backend
from followers import Follower
from harness import BIN_DIRECTORY, Fleet, Node, make_upsert, report_result, wait_until

HOSTS = {"shop": "shop.example.com", "api": "eu.api.example.org", "blog": "blog.example.net"}
LISTED_HOSTS = {**HOSTS, "api": "*.example.org"}
# The app and the index of the owner of each instance. The first two nodes are in the proxies' region.
INSTANCES = dict(enumerate([("shop", 0), ("shop", 1), ("shop", 2), ("api", 0), ("api", 1), ("api", 2), ("api", 2)]))
INSTANCES |= {index: ("blog", index % 3) for index in range(7, 13)}
CANARY, PROXY_PORTS, START_PORT = 2, [8080, 8081], 8090
PHASE_SECONDS, CLIENTS_PER_HOST = 3, 4

responses: dict[str, list[Response]] = {app: [] for app in HOSTS}
states: dict[int, str] = {}
# The index of each started instance, and the time before its row became running.
starts: list[tuple[int, float]] = []
problems: list[str] = []
followers: list[Node] = []
start_lock, is_done = threading.Lock(), threading.Event()


def get_owner(index: int) -> Node:
    return fleet.nodes[INSTANCES[index][1]]


def write_state(index: int, state: str) -> None:
    app, states[index] = INSTANCES[index][0], state
    fields = {"hosts": [LISTED_HOSTS[app]], "metadata": {"release": "v2" if index == CANARY else "v1"}}
    get_owner(index).commit_changes([make_upsert(f"i{index}", app, state, address=get_address(index), **fields)])


def is_routed(node: Node, index: int) -> bool:
    return bool(node.get_json(f"/v1/routes/{INSTANCES[index][0]}?id=i{index}&stale=true")["routes"])


def change_states(indexes: Iterable[int], state: str) -> float:
    """Return the time from which all proxies know the change."""
    for index in indexes:
        write_state(index, state)
        get_owner(index).run_cli("wait", "--wait-timeout", "30", check=True)
        wait_until(lambda index=index: all(is_routed(node, index) == (state == "running") for node in followers), 30)
    return time.monotonic()


class Orchestrator(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        _, node, instance_id = self.path.split("/")
        index = int(instance_id[1:])
        with start_lock:
            if states[index] == "suspended" and node == get_owner(index).name:
                write_state(index, "starting")
                threading.Timer(0.3, finish_start, [index]).start()
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_) -> None:
        pass


def finish_start(index: int) -> None:
    starts.append((index, time.monotonic()))
    write_state(index, "running")


def send_requests(app: str, port: int) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    while not is_done.is_set():
        responses[app].append(send_request(connection, host=HOSTS[app]))


def suspend_repeatedly() -> None:
    for count in itertools.count(1):
        wait_until(lambda: is_done.is_set() or len(starts) >= count, 30, "the app is woken")
        if is_done.wait(0.5):
            return
        index = starts[-1][0]
        # The lock delays the next start, so that the instance is known to be suspended in between.
        with start_lock:
            suspensions.append(change_states([index], "suspended"))


def check_share(app: str, indexes: list[int], expected: float) -> None:
    start_time = time.monotonic()
    time.sleep(PHASE_SECONDS)

    def list_bodies() -> list[str]:
        return [response.body for response in responses[app][:] if response.start_time > start_time]

    wait_until(lambda: len(list_bodies()) >= 500, 30, "the phase has 500 requests")
    bodies = list_bodies()
    share = sum(body in map(get_address, indexes) for body in bodies) / len(bodies)
    if abs(share - expected) > 5 * (expected * (1 - expected) / len(bodies)) ** 0.5:
        problems.append(f"instances {indexes} got {share:.1%} of {len(bodies)} requests, expected {expected:.1%}")


with Fleet(3, ["nrt", "nrt", "syd"]) as fleet:
    start_backend()
    orchestrator = http.server.ThreadingHTTPServer(("127.0.0.1", START_PORT), Orchestrator)
    orchestrator.socket.listen(128)
    threading.Thread(target=orchestrator.serve_forever, daemon=True).start()
    change_states([0, 1, 3, 4, 5, 6], "running")
    suspensions = [change_states(range(7, 13), "suspended")]
    if "--followers" in sys.argv:
        followers += [Follower(fleet, index, [fleet.nodes[index], fleet.nodes[1 - index]]) for index in range(2)]
    for node, port in zip(followers or fleet.nodes, PROXY_PORTS, strict=False):
        arguments = ["--table-path", node.table_path, "--listen-addr", f"127.0.0.1:{port}", "--threads", "2"]
        arguments += ["--min-routes", "2", "--split", "release:v2:5"]
        arguments += ["--start-url", f"http://127.0.0.1:{START_PORT}/{{node}}/{{id}}"]
        proxy = subprocess.Popen([BIN_DIRECTORY / "zroute-example-proxy", *arguments], stdout=subprocess.PIPE)
        assert proxy.stdout.readline().startswith(b"listening")
    clients = itertools.product(HOSTS, PROXY_PORTS * (CLIENTS_PER_HOST // 2))
    threads = [threading.Thread(target=send_requests, args=client, daemon=True) for client in clients]
    threads.append(threading.Thread(target=suspend_repeatedly, daemon=True))
    for thread in threads:
        thread.start()

    check_share("api", [5, 6], 0)
    change_states([3], "stopped")
    check_share("api", [5, 6], 2 / 3)
    change_states([3, CANARY], "running")
    check_share("api", [5, 6], 0)
    check_share("shop", [CANARY], 0.05)
    change_states([CANARY], "stopped")
    check_share("shop", [CANARY], 0)
    is_done.set()
    for thread in threads:
        thread.join()

    for app, app_responses in responses.items():
        addresses = {get_address(index) for index, instance in INSTANCES.items() if instance[0] == app}
        failures = [response for response in app_responses if response.status != 200 or response.body not in addresses]
        problems += [f"{len(failures)} requests to {app} failed, such as {failures[0]}"] if failures else []
    held_count = 0
    for suspension_time, (_, start_time) in zip(suspensions, starts, strict=False):
        early = [r for r in responses["blog"] if suspension_time < r.start_time and r.end_time < start_time]
        held_count += sum(r.start_time < start_time < r.end_time for r in responses["blog"])
        problems += [f"a suspended instance answered {early[0]}"] if early else []
    started = {index for index, _ in starts}
    if len(started) != 1 or INSTANCES[starts[0][0]][1] == 2 or not 5 <= len(starts) <= len(suspensions):
        problems.append(f"{len(suspensions)} suspensions led to {len(starts)} starts, of the instances {started}")
    request_count = sum(map(len, responses.values()))
    report_result(
        bool(problems),
        f"{request_count} requests, of which {held_count} were held for {len(starts)} starts; {problems}",
    )
