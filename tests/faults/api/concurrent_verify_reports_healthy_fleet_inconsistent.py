"""`zroute verify` fails on a healthy, idle fleet while more than four servers run it.

Promises: docs/cli.md (verify names servers that lag, differ or do not answer, and is valid under load), docs/cli.md,
docs/deployment.md (each deploy waits by repeating verify on the server that took the write).
Trigger: 8 servers repeat `zroute verify` for 20 s. --control uses 3 of them.
Expected: no run reports "Inconsistent" (exit status 1).
Got: about half of the servers get "no answer" from every server, themselves included, for as long as the others
continue.
"""

# case: fixed K80

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, report_result


def repeat_verify(node):
    deadline, results = time.monotonic() + 20, []
    while time.monotonic() < deadline:
        results.append(node.run_cli("verify"))
    return results


with Fleet(8) as fleet:
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    with ThreadPoolExecutor(8) as executor:
        results = sum(executor.map(repeat_verify, fleet.nodes[: 3 if IS_CONTROL else 8]), [])
failures = [result.stdout.splitlines()[-1] for result in results if result.returncode == 1]
report_result(bool(failures), f"{len(failures)} of {len(results)} runs exited with 1: {sorted(set(failures))}")
