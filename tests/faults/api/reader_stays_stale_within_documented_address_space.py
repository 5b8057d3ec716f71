"""A reader with the documented address space never follows a replaced table, and routes to a stopped instance forever.

Promise (docs/concepts.md, docs/route-table.md): a reader needs "8 GiB of address space for each Reader::open", or else
open fails; deleting the file is safe; staleness ends by itself; a stale answer never has an instance that this server
has seen stop.

Trigger: examples/c runs with RLIMIT_AS of 12 GiB (LimitAS=12G), and the table file is deleted. The agent recreates it,
and then acknowledges the stop of "old" and the start of "new".
Expected: "new on n0 in nrt" (or a failure of zroute_open).
Got: "old on n0 in nrt (stale)" without end, because the reader maps the successor before it unmaps the previous table.
--control does not delete the file.
"""

# case: fixed K73

import socket
import subprocess
import sys
import time

from harness import SOURCE_DIRECTORY, Fleet, make_upsert, report_result, wait_until
from library_client import build_c_program

listener = socket.create_server(("127.0.0.2", 8080), backlog=128)
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("old", "web")])
    program = build_c_program(SOURCE_DIRECTORY / "examples/c/connect.c", fleet.directory)
    client = subprocess.Popen(
        ["prlimit", f"--as={12 << 30}", program, node.table_path, "web"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )

    def connect_to_app() -> str:
        client.stdin.write("\n")
        return client.stdout.readline().strip()

    time.sleep(1)
    if client.poll() is not None:
        report_result(False, "zroute_open refuses this address space limit")
    assert connect_to_app() == "old on n0 in nrt"
    if "--control" not in sys.argv:
        node.table_path.unlink()
        wait_until(node.table_path.exists, 10, "the agent recreates the file")
    node.commit_changes([make_upsert("old", "web", "stopped"), make_upsert("new", "web")])
    time.sleep(12)
    assert node.is_ready() and node.get_route_ids("web") == ["new"]
    answer = connect_to_app()
    report_result(answer != "new on n0 in nrt", f"12 s after the stop the reader answers {answer!r}")
