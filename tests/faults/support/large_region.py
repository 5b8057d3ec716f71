"""Three observers and a region of large owners, for scripts that measure stalls of the observers."""

import json
import subprocess
import time

from harness import Node, make_upsert, report_result, wait_until
from inspection import get_cpu_seconds, get_private_memory_mib
from workloads import RouteSampler, send_changes

ROW_COUNT = 250_000


def load_rows(observers: list[Node], owners: list[Node]) -> None:
    """Give each owner ROW_COUNT rows. Every agent holds all of them, which exceeds the harness's tmpfs."""
    subprocess.run(["mount", "-o", "remount,size=40g", "/dev/shm"], check=True)
    observers[0].commit_changes([make_upsert("canary", "canary")])
    body = json.dumps({"changes": [make_upsert(f"vm-{index}", f"app-{index % 100_000}") for index in range(ROW_COUNT)]})
    for count, node in enumerate(owners):
        assert node.send_request("POST", "/v1/transactions", body)[0] == 200
        wait_until(lambda: all(node.get_json("/v1/status")["row_count"] > count * ROW_COUNT for node in observers), 60)
    wait_until(
        lambda: all(node.get_json("/v1/status")["row_count"] > len(owners) * ROW_COUNT for node in observers), 60
    )


def report_stalls(observers: list[Node], duration_s: float) -> None:
    """Report a bug if an observer exits, lacks a fresh route to another, or takes over 2 s for a write of one row."""
    sampler, longest_write_s, memory_mib = RouteSampler(observers, ["canary"]), 0, 0
    cpu_seconds, deadline = {node.name: get_cpu_seconds(node) for node in observers}, time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        send_changes(observers[1], [make_upsert("probe", "probe", metadata={"time": str(start_time)})], 60)
        longest_write_s = max(longest_write_s, time.monotonic() - start_time)
        memory_mib = max([memory_mib, *(get_private_memory_mib(node) for node in observers if node.is_running())])
        time.sleep(0.2)
    failures = sampler.stop_sampling()
    exits = {node.name: node.log_path.read_text().splitlines()[-1] for node in observers if not node.is_running()}
    used_seconds = [round(get_cpu_seconds(node) - cpu_seconds[node.name], 1) for node in observers if node.is_running()]
    report_result(
        bool(failures or exits) or longest_write_s > 2,
        f"failed lookups (count, seconds): {failures}; the longest write took {longest_write_s:.1f} s; "
        f"CPU seconds {used_seconds}; private memory {memory_mib} MiB; exits {exits}",
    )
