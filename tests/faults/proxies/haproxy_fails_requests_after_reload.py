"""A reloaded HAProxy answers 503 until it has resolved the app.

Promise (docs/proxies.md): with the example's settings no request fails while a healthy instance exists.
Trigger: 12 reloads in master-worker mode, under load. --control leaves them out.
Expected: no 503. A reload also closes idle client connections, which is not counted.
"""

# case: fixed timed K105

import signal
import sys
import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result

with create_fleet(["nrt"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[0], [0, 1])
    proxy = start_proxy(fleet, "haproxy", [("defaults\n", "global\n    master-worker\n    nbthread 2\ndefaults\n")])
    with record_load("haproxy", 8) as responses:
        for _ in range(12):
            if "--control" not in sys.argv:
                proxy.send_signal(signal.SIGUSR2)
            time.sleep(0.7)
    assert proxy.poll() is None and responses[-1].status == 200, "HAProxy did not survive the reloads"
    failures = count_failures(responses)
    report_result(bool(set(failures) - {0}), f"failures by status: {failures} of {len(responses)} requests")
