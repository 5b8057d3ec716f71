"""Proxies drop a healthy instance when their agent starts without a table while the owner's agent restarts.

Promise (docs/dns.md, docs/guarantees.md, docs/xds.md): a healthy server's routes do not change because of an agent
restart that reaches its peers within 4 s.
Trigger: the owner's agent is down for 3.5 s. At the same time the proxies' agent restarts with its table deleted.
Expected: no request fails. --control keeps the table. --pause pauses the owner's agent instead.
"""

# case: fixed K69

import contextlib
import signal
import sys
import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result

NAMES = ("haproxy", "nginx", "envoy")
with create_fleet(["nrt", "nrt", "nrt", "syd", "syd"]) as fleet:
    observer, owner = fleet.nodes[0], fleet.nodes[-1]
    start_backend()
    write_instances(owner, [0])
    for name in NAMES:
        start_proxy(fleet, name)
    time.sleep(3)
    with contextlib.ExitStack() as stack:
        responses = {name: stack.enter_context(record_load(name, 1, 0.01)) for name in NAMES}
        observer.kill(signal.SIGTERM)
        owner.pause() if "--pause" in sys.argv else owner.kill(signal.SIGTERM)
        if "--control" not in sys.argv:
            observer.table_path.unlink()
        observer.start()
        time.sleep(3.5)
        owner.resume() if "--pause" in sys.argv else owner.start()
        time.sleep(8)
    failures = {name: count_failures(responses[name]) for name in NAMES}
    report_result(any(failures.values()), f"failed requests: {failures}")
