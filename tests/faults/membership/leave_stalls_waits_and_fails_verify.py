"""For 7 s after a successful `zroute leave`, every wait in the fleet is pending and `zroute verify` fails.

Promises: docs/runbook.md (Retiring a server: the agent "removes itself from the fleet", and exits "once two peers have
stored that"); docs/deployment.md (a wait "takes a little over one round trip to the farthest" server).
Trigger: no fault. One of four servers leaves. Another then runs `put --wait --wait-timeout 5`, and a third `verify`.
--control runs both commands 10 s after the leave.
Expected: both exit with 0.
Got: both exit with 1, and name the server that has left as pending and as a live server without an answer.
`--allow-unreachable 1` does not help.
"""

# case: fixed K1073

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, report_result
from inspection import run_checked

LEAVE_EXIT_CODE = 3

with Fleet(4) as fleet, ThreadPoolExecutor(1) as executor:
    writer, verifier, _, leaving_node = fleet.nodes
    time.sleep(3)
    run_checked(leaving_node, "leave")
    assert leaving_node.process.wait(10) == LEAVE_EXIT_CODE
    leaving_node.process = None
    time.sleep(10 if IS_CONTROL else 0)
    verify_future = executor.submit(verifier.run_cli, "verify", "--allow-unreachable", "1")
    row_arguments = ["web-1", "--app", "web", "--address", "127.0.0.2:8080"]
    put = writer.run_cli("put", *row_arguments, "--wait", "--wait-timeout", "5", "--allow-unreachable", "1")
    verify = verify_future.result()
    report_result(
        put.returncode != 0 or verify.returncode != 0,
        f"put exited with {put.returncode}: {put.stdout.splitlines()[1:]}; "
        f"verify exited with {verify.returncode}: {verify.stdout.splitlines()[-3:]}",
    )
