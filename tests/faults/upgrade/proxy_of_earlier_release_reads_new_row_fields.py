"""The proxies of 0.2.0 and 0.3.0 read a table whose rows have hosts, ports and the state suspended.

Promise (CHANGELOG.md): proxies of those releases keep reading the table. P6: only running instances are routed.
Trigger: their agent's table, which has a starting row, is converted. Rows with the new fields follow.
Expected: each proxy routes to the running rows, and to no starting or suspended one.
It needs ZROUTE_PREVIOUS_BIN_DIR, or with --0.3.0 ZROUTE_0_3_0_BIN_DIR.
"""

# case: fixed K780
# case: fixed K780 -- --0.3.0

import http.client
import os
import signal
import subprocess
import sys
from pathlib import Path

import harness
from connectors_support import APP, get_address, send_request, start_backend, write_instances
from harness import Fleet, make_upsert, report_result, wait_until

old_directory = Path(os.environ["ZROUTE_0_3_0_BIN_DIR" if "--0.3.0" in sys.argv else "ZROUTE_PREVIOUS_BIN_DIR"])
new_program, harness.ZROUTE = harness.ZROUTE, old_directory / "zroute"
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, [0])
    write_instances(node, [1], "starting")
    write_instances(node, [2], "starting", "sleeping")
    proxy = subprocess.Popen(
        [old_directory / "zroute-example-proxy", "--table-path", node.table_path], stdout=subprocess.PIPE
    )
    assert proxy.stdout.readline().startswith(b"listening")
    connection = http.client.HTTPConnection("127.0.0.1", 8080, timeout=10)
    first_body = send_request(connection).body
    node.kill(signal.SIGTERM)
    harness.ZROUTE = new_program
    node.start(bootstrap=True)
    wait_until(node.is_ready, 20, "the agent is ready")
    fields = {"hosts": ["shop.example.com", "*.example.org"], "ports": {"grpc": 9000}}
    node.commit_changes(
        [make_upsert(f"r{index}", APP, address=get_address(0), **fields) for index in range(20)]
        + [make_upsert(f"s{index}", APP, "suspended", address=get_address(3), **fields) for index in range(20)]
        + [make_upsert("asleep", "sleeping", "suspended", address=get_address(4), hosts=["sleeping.example.com"])]
        + [{"op": "delete", "id": "i0"}]
    )
    answers = {(response.status, response.body) for response in (send_request(connection) for _ in range(200))}
    sleeping_status = send_request(connection, host="sleeping").status
    report_result(
        answers != {(200, first_body)} or sleeping_status != 503,
        f"the running app answers {answers}, and the sleeping one {sleeping_status}",
    )
