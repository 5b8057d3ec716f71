"""gRPC fails every call although the agent routes to a healthy instance, whose server was drained and has returned.

Promise (docs/guarantees.md, docs/proxies.md): an example fails no request while a healthy instance is routed, and
follows a change within 1.4 s.
Trigger: two servers of one region have one instance each. The first is drained, and its instance refuses connections
for 30 s. It listens again, its server is undrained, and 2 s later the second server is drained.
Expected: no call fails.
--control keeps the instance listening. --cut cuts the first server off instead of draining it.
"""

# case: fixed K67

import subprocess
import sys
import time

from connectors_support import (
    APP,
    create_fleet,
    get_address,
    record_grpc_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
    write_instances,
)
from harness import make_upsert, report_result, wait_until

# gRPC reconnects about 1, 2.6, 5, 9, 16, 26 and 43 s after a failure. The outage ends between the last two.
OUTAGE_S = 30
FIRST_ADDRESS = "127.0.0.2:9100"


def start_first_backend() -> "subprocess.Popen[bytes]":
    program = (
        f"import asyncio, sys; sys.path = {sys.path!r}; import connectors_backend as backend;"
        "backend.PORTS = [9100]; asyncio.run(backend.serve_ports())"
    )
    process = subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE)
    assert process.stdout and process.stdout.readline(), "the backend did not start"
    return process


with create_fleet(["nrt"] * 3) as fleet:
    observer, first_owner, second_owner = fleet.nodes
    start_backend()
    first_backend = start_first_backend()
    first_owner.commit_changes([make_upsert("i0", APP, address=FIRST_ADDRESS)])
    write_instances(second_owner, [1])
    client = start_grpc_client()
    wait_until(lambda: send_grpc_call(client).body == FIRST_ADDRESS, 20, "gRPC calls i0")
    wait_until(lambda: send_grpc_call(client).body == get_address(1), 20, "gRPC calls i1")
    if "--cut" in sys.argv:
        fleet.cut_network([first_owner])
    else:
        first_owner.run_cli("drain", check=True)
    wait_until(lambda: observer.get_route_ids(APP) == ["i1"], 20, "i0 is unrouted")
    time.sleep(1)
    if "--control" not in sys.argv:
        first_backend.kill()
        time.sleep(OUTAGE_S)
        start_first_backend()
    else:
        time.sleep(OUTAGE_S)
    if "--cut" in sys.argv:
        fleet.heal_network()
    else:
        first_owner.run_cli("undrain", check=True)
    wait_until(lambda: "i0" in (observer.get_route_ids(APP) or []), 20, "i0 is routed again")
    time.sleep(2)
    second_owner.run_cli("drain", check=True)
    with record_grpc_load(client, 0.02) as responses:
        time.sleep(15)
    failures = [response for response in responses if response.status != 200]
    detail = f" over {failures[-1].end_time - failures[0].start_time:.1f} s: {failures[0].body}" if failures else ""
    report_result(bool(failures), f"{len(failures)} of {len(responses)} calls failed{detail}")
