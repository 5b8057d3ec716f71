"""A host that a running row has listed at every moment resolves, fresh, to another app's wildcard or to no app.

Promise (docs/recipes.md#custom-domains): an exact name wins over a wildcard. (docs/concepts.md): a fresh answer is
current, and an overtaking or partly applied change gives stale answers. (Reader::resolve_host): any answer but an exact
match is stale while the table may lack rows.
Trigger: no fault. The app `shop` has the hosts shop.example.org and shop.example.com, and the app `landing` has
*.example.org. A deploy starts the next instance of `shop` in a transaction of 20,000 rows, waits for the
acknowledgement, and then deletes the previous instance. With --loss the transaction has only 20 rows, and the network
loses 20% of its packets. With --slices the delete is the first change of the same large transaction.
Expected: each fresh answer of a peer for the two hosts is `shop`.
Got: the delete becomes visible before the start. The route lookup of `shop` is then stale, as it should be, but the
host lookup ignores the gap. The example proxy, with --refuse-stale, sends the requests for shop.example.org to an
instance of `landing`, and answers those for shop.example.com with 400.
--control starts the next instance in a transaction of its own, before the large one.
"""

# case: fixed K1021
# case: fixed K1021 -- --slices
# case: fixed K1021 -- --loss

import collections
import http.client
import http.server
import json
import subprocess
import sys
import threading
import time

from harness import API_PORT, BIN_DIRECTORY, IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from workloads import make_bulk_upserts, start_thread

HAS_LOSS, HAS_SLICES = "--loss" in sys.argv, "--slices" in sys.argv
HOSTS = ["shop.example.org", "shop.example.com"]
BACKEND_IPS = {"shop": "127.0.0.2", "landing": "127.0.0.3"}
PROXY_ADDRESS = ("127.0.0.9", 8080)


class Backend(http.server.BaseHTTPRequestHandler):
    """Responds with the name of its app."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self) -> None:
        app = next(app for app, ip in BACKEND_IPS.items() if ip == self.server.server_address[0])
        self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(app)}\r\n\r\n{app}".encode())


def make_shop_row(index: int) -> dict:
    return make_upsert(f"shop-{index}", "shop", address=f"{BACKEND_IPS['shop']}:8080", hosts=HOSTS)


def request_through_proxy(connection: http.client.HTTPConnection, host: str) -> str:
    connection.request("GET", "/", headers={"Host": host})
    response = connection.getresponse()
    body = response.read().decode()
    return body if response.status == 200 else str(response.status)


def resolve_host(connection: http.client.HTTPConnection, host: str) -> str:
    connection.request("GET", f"/v1/hosts/{host}")
    response = connection.getresponse()
    body = json.loads(response.read())
    return body["app"] if response.status == 200 else str(response.status)


def record_wrong_answers() -> None:
    probes = [
        ("proxy", request_through_proxy, http.client.HTTPConnection(*PROXY_ADDRESS)),
        ("/v1/hosts", resolve_host, http.client.HTTPConnection(observer.ip, API_PORT)),
    ]
    while not is_finished.wait(0.001):
        for interface, probe, connection in probes:
            for host in HOSTS:
                # 503 is a stale answer.
                if (answer := probe(connection, host)) not in ("shop", "503"):
                    wrong_answers.append((time.monotonic(), f"{interface} {host}: {answer}"))


for ip in BACKEND_IPS.values():
    start_thread(http.server.ThreadingHTTPServer((ip, 8080), Backend).serve_forever)
with Fleet(3) as fleet:
    owner, observer, other = fleet.nodes
    owner.commit_changes([make_shop_row(0)])
    landing_address = f"{BACKEND_IPS['landing']}:8080"
    other.commit_changes([make_upsert("landing-1", "landing", address=landing_address, hosts=["*.example.org"])])
    fleet.wait_for_equal_digests(10)
    arguments = ["--table-path", observer.table_path, "--listen-addr", "{}:{}".format(*PROXY_ADDRESS), "--refuse-stale"]
    subprocess.Popen([BIN_DIRECTORY / "zroute-example-proxy", *arguments, "--threads=1"], stdout=subprocess.DEVNULL)
    wait_until(lambda: request_through_proxy(http.client.HTTPConnection(*PROXY_ADDRESS), HOSTS[0]) == "shop", 10)

    wrong_answers: list[tuple[float, str]] = []
    is_finished = threading.Event()
    thread = start_thread(record_wrong_answers)
    if HAS_LOSS:
        fleet.drop_packets(fleet.nodes, fleet.nodes, "numgen random mod 100 < 20")
    deploy_count, durations_ms = 100 if HAS_LOSS else 6, []
    for index in range(1, deploy_count + 1):
        start, delete = make_shop_row(index), {"op": "delete", "id": f"shop-{index - 1}"}
        other_rows, previous_count = make_bulk_upserts(19 if HAS_LOSS else 20_000, 50), len(wrong_answers)
        if IS_CONTROL:
            owner.commit_changes([start])
            fleet.wait_for_equal_digests(30)
        if HAS_SLICES:
            owner.commit_changes([delete, *other_rows, start])
        else:
            owner.commit_changes([*other_rows, start])
            owner.commit_changes([delete])
        fleet.wait_for_equal_digests(30)
        time.sleep(0.3)
        if len(wrong_answers) > previous_count:
            durations_ms.append(round((wrong_answers[-1][0] - wrong_answers[previous_count][0]) * 1000))
    assert thread.is_alive(), "the probe has failed"
    is_finished.set()
    thread.join()
    report_result(
        bool(wrong_answers),
        f"{len(durations_ms)} of {deploy_count} deploys gave wrong fresh answers, for {durations_ms} ms: "
        f"{dict(collections.Counter(answer for _, answer in wrong_answers))}",
    )
