"""Reads the state of an agent from its API, its files and /proc."""

import contextlib
import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness import REQUEST_ERRORS, Node


def get_states(node: Node, app: str) -> dict[str, str]:
    return {row["id"]: row["state"] for row in (node.get_rows(f"app={app}") or {}).values()}


def get_answers(nodes: Iterable[Node], app: str) -> dict[str, Any]:
    """Return each node's fresh route ids, None for a stale answer, or "down"."""
    answers: dict[str, Any] = {}
    for node in nodes:
        try:
            route_ids = node.get_route_ids(app)
            answers[node.name] = route_ids and sorted(route_ids)
        except REQUEST_ERRORS:
            answers[node.name] = "down"
    return answers


def get_member(observer: Node, name: str) -> dict[str, Any]:
    return next((member for member in observer.get_json("/v1/members")["members"] if member["node"] == name), {})


def is_dead(observer: Node, member: Node) -> bool:
    return get_member(observer, member.name).get("status") == "dead"


def is_hub(node: Node) -> bool:
    return b"\nzroute_hub 1" in node.send_request("GET", "/metrics")[1]


def get_metric(node: Node, series: str) -> float:
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(series + " "))


def run_checked(node: Node, *arguments: object, **options: object) -> str:
    result = node.run_cli(*arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(
            f"{arguments} on {node.name} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
    return result.stdout


def list_peer_rejections(node: Node) -> list[tuple[str, str, str]]:
    entries = next(iter(node.get_json("/v1/quarantine").values()))
    return [(entry["source"], entry["reason"], entry["detail"]) for entry in entries if entry["source"] != "local"]


def get_stored_member_count(node: Node) -> int:
    return json.loads((node.data_directory / "members.json").read_text())["content"]["member_count"]


def read_log_tail(node: Node, line_count: int = 3) -> str:
    return "\n".join(node.log_path.read_text(errors="replace").splitlines()[-line_count:])


def get_private_memory_mib(node: Node) -> int:
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon")), 0)


def get_cpu_seconds(node: Node) -> float:
    # The argument is the result of clock_getcpuclockid(3).
    return time.clock_gettime(~node.process.pid << 3 | 2)


def list_thread_names(process_id: int) -> dict[int, str]:
    """Return the names of a process's threads by their ids. An agent has threads that end within milliseconds."""
    names = {}
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            names[int(task.name)] = (task / "comm").read_text().strip()
    return names
