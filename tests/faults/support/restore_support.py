"""Pauses an agent while it restores its table."""

import time
from pathlib import Path

from harness import Node, wait_until
from history_support import IS_CONTROL


def restart_with_pause(node: Node, pause_s: float) -> None:
    """Restart node, and pause it for pause_s after it has mapped its table and before it logs its start.

    With --control, the pause follows the start.
    """
    node.kill()
    log_size = node.log_path.stat().st_size
    node.start()
    tasks = Path(f"/proc/{node.process.pid}/task")
    # The lookup threads start directly before the restore.
    while not any("dns" in (task / "comm").read_text() for task in tasks.iterdir()):
        assert node.is_running(), f"{node.name} has exited"
    time.sleep(0.005)
    if IS_CONTROL:
        wait_until(lambda: node.get_json("/v1/status")["ready"], 40, f"{node.name} is ready")
    node.pause()
    time.sleep(pause_s)
    assert IS_CONTROL or b"started" not in node.log_path.read_bytes()[log_size:], "the pause has missed the restore"
    node.resume()
    wait_until(lambda: node.get_json("/v1/status")["ready"], 40, f"{node.name} is ready")
