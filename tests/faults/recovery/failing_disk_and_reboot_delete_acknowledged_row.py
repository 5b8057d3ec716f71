"""After its disk has failed for a while, an owner's next start deletes an acknowledged row from every node.

Promise: P1, an acknowledged write survives its owner's restart; docs/guarantees.md, a failing disk "fails only that
server's writes"; docs/guarantees.md.
Trigger: every sync and truncation of the owner fails. An update of web-1 gets 507 and stays in the log. A client
repeats it while 80 other instances fail their checks in turn. The host then reboots with the same disk, which works
again. There is no backup, cut or delete, and both peers hold web-1.
Expected: every node has web-1, with or without the update.
Got: no node has it.
--control has 8 such instances. --restart keeps the table and the boot ID. --delete-table keeps only the boot ID. It
needs strace.
"""

# case: fixed K22
# case: fixed K22 -- --delete-table

import socket
import subprocess
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import try_restart_node

listeners = [socket.create_server(("127.0.0.3", 9000 + index), backlog=512) for index in range(8 if IS_CONTROL else 80)]
with Fleet(3) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes(
        [
            make_upsert(f"job-{index}", "job", address=f"127.0.0.3:{9000 + index}", check={"type": "tcp"})
            for index in range(len(listeners))
        ]
    )
    wait_until(lambda: all(row["routable"] for row in owner.get_rows("app=job").values()), 20, "the checks pass")
    owner.commit_changes([make_upsert("web-1", "web")])
    time.sleep(2)
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-p",
            str(owner.process.pid),
            "-e",
            "trace=fsync,fdatasync,ftruncate",
            "-e",
            "inject=fsync,fdatasync,ftruncate:error=EIO",
        ],
        stderr=subprocess.PIPE,
    )
    assert b"attached" in tracer.stderr.readline()
    for listener in listeners:
        for _ in range(2):
            status = owner.send_request(
                "POST", "/v1/transactions", {"changes": [make_upsert("web-1", "web", weight=50)]}
            )[0]
            assert status == 507, status
        listener.close()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)

    owner.kill()
    tracer.wait()
    if "--delete-table" in sys.argv:
        owner.table_path.unlink()
    elif "--restart" not in sys.argv:
        owner.simulate_reboot()
    assert try_restart_node(owner)
    owner.commit_changes([make_upsert("last-1", "last")])
    fleet.wait_for_all(lambda node: node.get_route_ids("last"), 20)
    fleet.wait_for_equal_digests(20)
    states = [get_states(node, "web") for node in fleet.nodes]
    report_result(not all(states), f"the rows of web on each node: {states}")
