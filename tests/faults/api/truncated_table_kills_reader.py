"""Truncating the table's file ends its readers with SIGBUS.

Promise (P4): a lookup answers, or returns an error.
Trigger: root truncates the file under a running proxy. --control deletes it instead.
Expected: the proxy keeps running.
"""

# case: open-strict K104

import http.client
import os
import subprocess
import sys
import time

from connectors_support import send_request
from harness import BIN_DIRECTORY, Fleet, report_result

with Fleet(1) as fleet:
    path = fleet.nodes[0].table_path
    proxy = subprocess.Popen(
        [BIN_DIRECTORY / "zroute-example-proxy", "--table-path", path], stdout=subprocess.PIPE, cwd=fleet.directory
    )
    assert proxy.stdout.readline().startswith(b"listening")
    path.unlink() if "--control" in sys.argv else os.truncate(path, 0)
    send_request(http.client.HTTPConnection("127.0.0.1", 8080, timeout=10))
    time.sleep(1)
    report_result(proxy.poll() is not None, f"the proxy's exit status is {proxy.poll()}")
