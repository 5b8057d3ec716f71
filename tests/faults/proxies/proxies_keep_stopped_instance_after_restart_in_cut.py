"""After an agent restarts during a network cut, its proxies keep routing to a local instance whose stop it has
acknowledged.

Promise: once a node has seen that an instance stopped, it never routes to it (P6); a DNS or xDS proxy follows at most
1.4 s later (docs/guarantees.md); while the whole table is stale, xDS still removes endpoints (docs/xds.md), and clients
learn of stops when they reconnect (docs/xds.md).
Trigger: a server with two local instances is cut off, and its agent is restarted with its disk and table intact. Once
it accepts writes again, one instance is written as `stopped`. The other keeps running.
Expected: no request reaches the stopped instance 3 s after the acknowledgement.
Got: HAProxy, nginx, Envoy and gRPC send it half of their requests for as long as the cut lasts.
--control leaves out the restart. --immediate starts the agent again at once and not after 6 s, which spares the xDS
clients. Other arguments select proxies; the default is those that are installed.
"""

# case: fixed timed K65
# case: fixed timed K65 -- --immediate

import contextlib
import importlib.util
import shutil
import signal
import sys
import time

from connectors_support import (
    APP,
    count_failures,
    create_fleet,
    get_address,
    record_grpc_load,
    record_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
    start_proxy,
    write_instances,
)
from harness import make_upsert, report_result, wait_until

ALLOWED_DELAY_S, OBSERVATION_S = 3, 20
proxy_names = [argument for argument in sys.argv[1:] if not argument.startswith("--")] or [
    *filter(shutil.which, ["haproxy", "nginx", "envoy"]),
    *filter(importlib.util.find_spec, ["grpc"]),
]
assert proxy_names, "no proxy is installed"

with create_fleet(["nrt", "nrt", "syd"]) as fleet, contextlib.ExitStack() as stack:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, [0, 1])
    records = {}
    for name in proxy_names:
        if name == "grpc":
            client = start_grpc_client()
            wait_until(lambda: send_grpc_call(client).status == 200, 20, "gRPC routes a call")
            records[name] = stack.enter_context(record_grpc_load(client, 0.02))
        else:
            start_proxy(fleet, name)
            records[name] = stack.enter_context(record_load(name, 1, 0.02))

    fleet.cut_network([node])
    if "--control" not in sys.argv:
        node.kill(signal.SIGTERM)
        time.sleep(0 if "--immediate" in sys.argv else 6)
        node.start()
    time.sleep(12)
    stop = {"changes": [make_upsert("i0", APP, "stopped", address=get_address(0))]}
    wait_until(lambda: node.send_request("POST", "/v1/transactions", stop)[0] == 200, 30, "the stop is acknowledged")
    stop_time = time.monotonic()
    last_known_ids = [route["id"] for route in node.get_json(f"/v1/routes/{APP}?stale=true")["routes"]]
    assert last_known_ids == ["i1"], f"the agent's own answer is {last_known_ids}"
    time.sleep(OBSERVATION_S)
    stack.close()

    summaries, has_bug = [], False
    for name, responses in records.items():
        late_responses = [response for response in responses if response.start_time > stop_time + ALLOWED_DELAY_S]
        stopped_count = sum(response.body == get_address(0) for response in late_responses)
        has_bug |= stopped_count > 0
        summaries.append(
            f"{name} {stopped_count} of {len(late_responses)} (failures: {count_failures(late_responses)})"
        )
    report_result(
        has_bug,
        f"requests to the stopped instance {ALLOWED_DELAY_S} to {OBSERVATION_S} s after the stop: "
        + ", ".join(summaries),
    )
