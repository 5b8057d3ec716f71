"""The replacement of an instance in docs/deployment.md loses no request, and halts while a server's agent is down.

Promise (docs/deployment.md): each step with `--wait` exits with 0 only once every proxy routes by its write, and
otherwise names the servers that may not.
Trigger: an instance moves between two servers 8 times, under the load of two example proxies that read their tables.
One proxy is 400 ms away. Each old instance refuses connections 100 ms after the wait for its drain. Then the distant
agent is killed, its proxy keeps running, and one more replacement begins.
Expected: every request gets 200, and the last replacement and `zroute verify` exit with 1 and name that server.
--no-wait leaves out the waits, which shows that the script detects lost requests.
"""

# case: fixed

import json
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from connectors_support import APP, PROXY_PORTS, count_failures, probe_proxy, record_load
from delayed_network import DelayedNetwork
from harness import BIN_DIRECTORY, Fleet, Node, report_result, wait_until

REPLACEMENT_COUNT = 8
WAIT_FLAGS = [] if "--no-wait" in sys.argv else ["--wait"]
REQUEST_DRAIN_TIME_S = 0.1


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")


class Instance(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, owner: Node, index: int) -> None:
        super().__init__((f"127.2.0.{index + 1}", 9000), Handler)
        self.owner, self.instance_id, self.address = owner, f"web-{index}", f"127.2.0.{index + 1}:9000"
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def write_state(self, state: str, *flags: str) -> "subprocess.CompletedProcess[str]":
        row = ["--app", APP, "--address", self.address, "--state", state]
        return self.owner.run_cli("put", self.instance_id, *row, "--json", *flags)


def replace_instance(old: Instance, new: Instance) -> "subprocess.CompletedProcess[str]":
    """Run the documented steps, and return the result of the first that fails, or else of the last."""
    new.write_state("starting").check_returncode()
    for instance, state in [(new, "running"), (old, "draining")]:
        if (result := instance.write_state(state, *WAIT_FLAGS)).returncode != 0:
            return result
    time.sleep(REQUEST_DRAIN_TIME_S)
    old.shutdown()
    old.server_close()
    return old.owner.run_cli("delete", old.instance_id, "--json")


def start_example_proxy(node: Node, port: int) -> None:
    PROXY_PORTS[node.name] = port
    arguments = ["--table-path", node.table_path, "--listen-addr", f"127.0.0.1:{port}", "--threads", "1"]
    subprocess.Popen([BIN_DIRECTORY / "zroute-example-proxy", *arguments], stdout=subprocess.DEVNULL)
    wait_until(lambda: probe_proxy(node.name).status == 200, 30, f"the proxy of {node.name} routes a request")


network = DelayedNetwork()
fleet = Fleet(3, ("nrt", "nrt", "gru"))
network.set_region_rtts(fleet.nodes, {("nrt", "gru"): 800})
with fleet:
    owners, edge = fleet.nodes[:2], fleet.nodes[2]
    current = Instance(owners[0], 0)
    current.write_state("running").check_returncode()
    start_example_proxy(owners[0], 8090)
    start_example_proxy(edge, 8091)
    with record_load(owners[0].name) as near_responses, record_load(edge.name) as edge_responses:
        for index in range(1, REPLACEMENT_COUNT + 1):
            previous, current = current, Instance(owners[index % 2], index)
            if (result := replace_instance(previous, current)).returncode != 0:
                report_result(True, f"replacement {index} has failed in a healthy fleet: {result.stdout}")
        edge.kill()
        outcome = replace_instance(current, Instance(owners[1], REPLACEMENT_COUNT + 1))
        time.sleep(1)
    verify = owners[0].run_cli("verify", "--json")

responses, report = near_responses + edge_responses, json.loads(outcome.stdout)
failures = count_failures(responses)
is_named = outcome.returncode == 1 and report["pending"] + report["unreachable"] == [edge.name]
is_named_by_verify = verify.returncode == 1 and edge.name in verify.stdout
report_result(
    bool(failures) or not is_named or not is_named_by_verify,
    f"failures by status {failures} in {len(responses)} requests; without the agent of {edge.name}, "
    f"the replacement exits with {outcome.returncode} and {report}, and verify with {verify.returncode}",
)
