"""A reader whose mount of the table's directory is outdated gives fresh answers with a stopped instance for up to 5 s.

Promise (P6, docs/concepts.md): a fresh answer never has an instance that this server has seen stop.
Trigger: the reader opens the table through a bind mount of its directory, as docs/route-table.md prescribes for a
container. The agent is stopped, the directory is deleted and created again, and the agent starts and acknowledges the
stop of web-1.
Expected: 0.5 s later a pick is stale, or lacks web-1.
--control deletes only the table. --rename renames the directory instead of deleting it.
"""

# case: fixed timed K73
# case: fixed timed K73 -- --rename

import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import OK, Table

fleet = Fleet(1)
node, table_directory, mount_point = fleet.nodes[0], Path("/dev/shm/zroute"), Path("/dev/shm/container")
table_directory.mkdir()
mount_point.mkdir()
node.table_path = table_directory / "table"
with fleet:
    node.commit_changes([make_upsert("web-1", "web")])
    subprocess.run(["mount", "--bind", table_directory, mount_point], check=True)
    table = Table(mount_point / "table")
    node.kill(signal.SIGTERM)
    node.table_path.unlink()
    if "--control" not in sys.argv:
        table_directory.rename("/dev/shm/renamed") if "--rename" in sys.argv else shutil.rmtree(table_directory)
        table_directory.mkdir()
    node.start(bootstrap=True)
    wait_until(node.is_ready, 20, "the restarted agent is ready")
    node.commit_changes([make_upsert("web-1", "web", "stopped")])
    elapsed_s = wait_until(lambda: table.pick_route("web")[0] != OK, 20, "the stopped instance is no fresh route")
    report_result(elapsed_s > 0.5, f"the stopped instance was a fresh route for {elapsed_s:.2f} s")
