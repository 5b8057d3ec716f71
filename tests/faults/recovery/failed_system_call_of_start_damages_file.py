"""A system call that fails during a start makes the agent delete or truncate an intact file of its data directory.

Promise: docs/storage.md, "Damage" (a file that cannot be read may be intact, so nothing is changed).
Trigger: a server starts without its table. Each system call on each file of its data directory fails in turn (injected
by strace), and so do the creation of each thread and each allocation in the table. A call that reads also fails for good.
Expected: whether that start exits or runs, a later one has the own rows, their history, the rejected updates, and the
rows that only the checkpoint holds.
--control injects nothing.
"""

# case: fixed K1001

import contextlib
import json
import queue
import re
import shutil
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, Node, make_upsert, report_result, wait_until

PEER_ROW_COUNT = 3000
WORKER_COUNT = 8
READ_CALLS = {"openat", "read", "pread64", "statx", "getdents64"}
# No failure of these tells the agent anything about a file.
IGNORED_CALLS = {"close", "fcntl", "fadvise64"}
RESOURCE_ERRORS = {"clone3": "EAGAIN", "fallocate": "ENOMEM"}


def has_started(node: Node, previous_files: set[Path]) -> bool:
    """Return whether the agent has exited, or is ready and has replaced its checkpoint or failed to."""
    if not node.is_running():
        return True
    status = node.get_json("/v1/status")
    files = set(node.data_directory.glob("checkpoint.*"))
    has_warning = (
        any("checkpoint" in warning for warning in status["warnings"]) or "is kept" in node.log_path.read_text()
    )
    return status["ready"] and (has_warning or not files & previous_files)


def run_agent(node: Node, strace_options: list[str]) -> None:
    """Start the agent, let it write each of its files, and stop it."""
    previous_files = set(node.data_directory.glob("checkpoint.*"))
    trace_path = node.log_path.with_suffix(".trace")
    node.command_prefix = ["strace", "-D", "-f", "-y", "-o", str(trace_path), *strace_options] if strace_options else []
    node.log_path.unlink(missing_ok=True)
    node.start([], bootstrap=True)
    wait_until(lambda: has_started(node, previous_files), 60, f"the start with {strace_options}")
    with contextlib.suppress(*REQUEST_ERRORS):
        node.send_request("POST", "/v1/transactions", {"changes": [make_upsert("probe", "probe")]})
    node.kill(signal.SIGTERM)


def read_content(node: Node) -> dict[str, object]:
    """Return what a start without a table finds in the data directory."""
    node.table_path.unlink(missing_ok=True)
    node.log_path.unlink(missing_ok=True)
    node.command_prefix = []
    node.start([], bootstrap=True)
    wait_until(node.is_ready, 60, "the start without a fault")
    own_ids = {row_id for _, row_id in node.get_rows()}
    history = map(json.loads, node.send_request("GET", "/v1/history?node=n0")[1].splitlines())
    content = {
        "own rows": sorted(own_ids - {"probe"}),
        "history": [line.get("version", "gap") for line in history if line.get("id") != "probe"],
        "rejected updates": node.get_json("/v1/quarantine"),
    }
    node.kill()
    row_counts = re.findall(r"read the checkpoint.*row_count\D+(\d+)", node.log_path.read_text())
    return {**content, "rows of the checkpoint": sum(int(count) - len(own_ids) for count in row_counts)}


def reset_node(node: Node) -> None:
    shutil.rmtree(node.data_directory, ignore_errors=True)
    shutil.copytree(template_directory, node.data_directory)
    for path in node.table_path.parent.glob(f"{node.table_path.name}*"):
        path.unlink()


def list_faults(node: Node) -> list[tuple[str | None, str, str]]:
    """Return the file name, the call and strace's `when` of each fault, from the trace of one start."""
    reset_node(node)
    run_agent(node, ["-e", "trace=%file,%desc,clone3"])
    counts = Counter()
    for thread_id, call, rest in re.findall(
        r"^(\d+) +(\w+)\((.*)", node.log_path.with_suffix(".trace").read_text(), re.M
    ):
        names = set(re.findall(rf"{re.escape(str(node.data_directory))}/?([\w.-]*)[\">]", rest))
        counts.update((name, call, thread_id) for name in ([None] if call in RESOURCE_ERRORS else names))
    faults = set()
    # strace counts the calls of each thread.
    for (name, call, _), count in counts.items():
        suffixes = [] if call in IGNORED_CALLS else ["", "+"] if call in READ_CALLS | set(RESOURCE_ERRORS) else [""]
        faults.update((name, call, f"{index + 1}{suffix}") for index in range(count) for suffix in suffixes)
    return sorted(faults, key=str)


def check_fault(fault: tuple[str | None, str, str]) -> tuple[bool, list[str]]:
    """Return whether a call has failed, and what has been lost."""
    (name, call, when), node = fault, idle_nodes.get()
    options = ["-e", f"trace={call}"] + ([] if name is None else ["-P", str(node.data_directory / name)])
    if not IS_CONTROL:
        options += ["-e", f"inject={call}:error={RESOURCE_ERRORS.get(call, 'EIO')}:when={when}"]
    try:
        reset_node(node)
        run_agent(node, options)
        if not node.table_path.exists():
            # The next start continues from the unpublished table of the failed one.
            run_agent(node, [])
        content = read_content(node)
        is_injected = "INJECTED" in node.log_path.with_suffix(".trace").read_text()
        return is_injected, [f"{key} after {fault}" for key in content if content[key] != expected_content[key]]
    except TimeoutError:
        return True, [f"the progress of a start after {fault}"]
    finally:
        node.kill()
        idle_nodes.put(node)


with Fleet(2, extra_arguments=["--history-disk-mib", "1"]) as fleet:
    node, peer = fleet.nodes
    peer.commit_changes([make_upsert(f"peer-{index}", "peer") for index in range(PEER_ROW_COUNT)])
    fleet.wait_for_equal_digests(30)
    peer.kill()
    node.kill(signal.SIGTERM)
    unfinished_files = set(node.data_directory.glob("checkpoint.*"))
    node.start()
    wait_until(lambda: not unfinished_files & set(node.data_directory.glob("checkpoint.*")), 60, "the rewrite")
    node.kill(signal.SIGTERM)
    (checkpoint_path,) = node.data_directory.glob("checkpoint.*")
    checkpoint = checkpoint_path.read_bytes()

    # As a fleet of one, the server is ready at once, and no peer can replace what it loses.
    shutil.rmtree(node.data_directory)
    node.table_path.unlink()
    node.start([], bootstrap=True)
    wait_until(node.is_ready, 60, "the fleet of one")
    while not (node.data_directory / "history.old").exists():
        version = node.get_json("/v1/status")["version"]
        node.commit_changes([make_upsert(f"web-{i}", "web", metadata={"key": str(version) * 50}) for i in range(30)])
    node.send_request("POST", "/v1/transactions", {"changes": [make_upsert("web-1", "web", weight=0)]})
    node.kill(signal.SIGTERM)
    for path in node.data_directory.glob("checkpoint.*"):
        path.unlink()
    (node.data_directory / "checkpoint.1").write_bytes(checkpoint)
    # Each worker has its own table, and within one boot a start at another path waits for 5 s.
    location_path = node.data_directory / "table-location.json"
    location_path.write_text(re.sub(r'"boot_id":\d+', '"boot_id":0', location_path.read_text()))
    template_directory = Path(shutil.copytree(node.data_directory, fleet.directory / "template"))
    expected_content = read_content(node)
    assert expected_content["rows of the checkpoint"] == PEER_ROW_COUNT and "gap" not in expected_content["history"]

    faults, idle_nodes = list_faults(node), queue.Queue()
    for index in range(WORKER_COUNT):
        worker = fleet.add_node(f"worker-{index}", node.region)
        worker.name, worker.data_directory = node.name, worker.table_path.with_suffix(".data")
        idle_nodes.put(worker)
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = list(executor.map(check_fault, faults))
    losses = [loss for _, fault_losses in results for loss in fault_losses]
    failed_names = {
        name or call for (name, call, _), (is_injected, _) in zip(faults, results, strict=True) if is_injected
    }
    untested_names = {path.name for path in template_directory.iterdir()} - failed_names
    assert IS_CONTROL or not untested_names and "clone3" in failed_names, f"no call has failed on {untested_names}"
    report_result(
        bool(losses), f"{sum(is_injected for is_injected, _ in results)} of {len(faults)} faults have lost {losses}"
    )
