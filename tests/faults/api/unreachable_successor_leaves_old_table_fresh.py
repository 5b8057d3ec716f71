"""A reader that cannot reach the successor of its table gives fresh answers with a stopped instance for up to 5 s.

Promise (P6, docs/concepts.md, and docs/route-table.md, Requirements): if a container mounts the file and not its
directory, "the reader stays stale once the file is replaced"; a fresh answer's routes are running.

Trigger: the reader opens a bind mount of the file. The agent is stopped, its table is deleted (docs/storage.md, to free
space), and it starts again. It acknowledges the stop of web-1.
Expected: 0.5 s later a pick is stale, or lacks web-1.
Got: ZROUTE_OK with web-1, until 5 s after the previous agent's last renewal.
--control opens the table's own path.
"""

# case: fixed timed K73

import signal
import subprocess
import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import OK, Table

with Fleet(1) as fleet:
    node, mounted_path = fleet.nodes[0], fleet.directory / "mounted-table"
    node.commit_changes([make_upsert("web-1", "web")])
    mounted_path.touch()
    subprocess.run(["mount", "--bind", node.table_path, mounted_path], check=True)
    table = Table(node.table_path if "--control" in sys.argv else mounted_path)
    node.kill(signal.SIGTERM)
    node.table_path.unlink()
    node.start(bootstrap=True)
    wait_until(node.is_ready, 20, "the restarted agent is ready")
    node.commit_changes([make_upsert("web-1", "web", "stopped")])
    start = time.monotonic()
    wait_until(lambda: table.pick_route("web")[0] != OK, 20, "the stopped instance is no fresh route")
    elapsed_s = time.monotonic() - start
    subprocess.run(["umount", "--lazy", mounted_path], check=True)
    report_result(
        elapsed_s > 0.5, f"the stopped instance was a fresh route for {elapsed_s:.2f} s after the acknowledgement"
    )
