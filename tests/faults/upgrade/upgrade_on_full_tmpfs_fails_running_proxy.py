"""A start of a new release that fails on a full tmpfs has already overwritten the table, so a running proxy fails every
request.

Promise (docs/guarantees.md, docs/libzroute.md, docs/storage.md): after a change of the table's format a reader's
answers are stale, and an agent that refuses a log of a newer format changes nothing. docs/route-table.md admits
`Corrupt` for an overwritten table; the table's README does not.
Trigger: the table's file system is full. The new release starts with a DNS port that is in use, and exits.
Expected: the proxy of the previous release serves its last known routes. Got: 503 "the route table is corrupt".
--control leaves space. It needs ZROUTE_OLD_BIN_DIR.
"""

# case: fixed K118

import http.client
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import harness
from connectors_support import send_request, start_backend, write_instances
from disks import fill_file_system, mount_tmpfs
from harness import DNS_PORT, Fleet, report_result, wait_until

new_program, old_directory = harness.ZROUTE, Path(os.environ["ZROUTE_OLD_BIN_DIR"])
harness.ZROUTE = old_directory / "zroute"
fleet = Fleet(1)
node = fleet.nodes[0]
node.table_path = mount_tmpfs(fleet.directory / "shm", "16m") / "table"
with fleet:
    start_backend()
    write_instances(node, [0])
    proxy = subprocess.Popen(
        [old_directory / "zroute-example-proxy", "--table-path", node.table_path], stdout=subprocess.PIPE
    )
    assert proxy.stdout.readline().startswith(b"listening")
    connection = http.client.HTTPConnection("127.0.0.1", 8080, timeout=10)
    assert send_request(connection).status == 200
    node.kill(signal.SIGTERM)
    if "--control" not in sys.argv:
        fill_file_system(node.table_path.parent)
    listener = socket.create_server((node.ip, DNS_PORT))
    harness.ZROUTE = new_program
    node.start(bootstrap=True)
    wait_until(lambda: not node.is_running() or node.is_ready(), 20, "the agent exits or is ready")
    response = send_request(connection)
    report_result(
        response.status != 200,
        f"agent running: {node.is_running()}; the proxy answers {response.status} {response.body!r}",
    )
