"""Starts, restarts and moves agents, and shifts their clocks."""

import subprocess
import time

from harness import IS_CONTROL, Node, wait_until
from inspection import list_thread_names


def wait_for_writes(node: Node, timeout_s: float = 40) -> float:
    """Wait until the agent accepts writes, whether or not its table is fresh."""
    return wait_until(lambda: node.get_json("/v1/status")["ready"], timeout_s, f"{node.name} accepts writes")


def restart_node(node: Node, timeout_s: float = 40) -> float:
    """Kill the agent if it runs, start it, and return the seconds until it accepts writes."""
    node.kill()
    node.start()
    return wait_for_writes(node, timeout_s)


def try_restart_node(node: Node, timeout_s: float = 25) -> bool:
    """Like restart_node, but return whether the agent accepts writes within timeout_s."""
    try:
        restart_node(node, timeout_s)
    except TimeoutError:
        return False
    return True


def start_nodes(*nodes: Node) -> None:
    """Start the agents together, and return 2 s after all are ready."""
    for node in nodes:
        node.start()
    wait_until(lambda: all(node.is_ready() for node in nodes), 40, "the started agents are ready")
    time.sleep(2)


def restart_with_pause(node: Node, pause_s: float) -> None:
    """Restart node, and pause it for pause_s after it has mapped its table and before it logs its start.

    With --control, the pause follows the start.
    """
    node.kill()
    log_size = node.log_path.stat().st_size
    node.start()
    # The lookup threads start directly before the restore.
    while not any("dns" in name for name in list_thread_names(node.process.pid).values()):
        assert node.is_running(), f"{node.name} has exited"
    time.sleep(0.005)
    if IS_CONTROL:
        wait_for_writes(node)
    node.pause()
    time.sleep(pause_s)
    assert IS_CONTROL or b"started" not in node.log_path.read_bytes()[log_size:], "the pause has missed the restore"
    node.resume()
    wait_for_writes(node)


def move_to_new_host(node: Node, name: str) -> None:
    """Give a node that has not started the name `name` and its own boot ID. Its files keep their paths."""
    node.simulate_reboot()
    node.name = name


def make_clock_prefix(offset_s: int, shifts_file_times: bool = False) -> list[str]:
    """Return a command prefix that adds offset_s to the wall clock of a process. It needs faketime."""
    if not offset_s:
        return []
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    settings = [f"FAKETIME={offset_s:+d}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1"]
    return ["env", f"LD_PRELOAD={library}", *settings, *([] if shifts_file_times else ["NO_FAKE_STAT=1"])]
