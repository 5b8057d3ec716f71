"""Helpers for the scripts that change cluster keys."""

import subprocess
from pathlib import Path

from harness import ZROUTE, Fleet, Node


def create_key_file(fleet: Fleet, name: str) -> Path:
    path = fleet.directory / name
    path.touch(mode=0o600)
    path.write_bytes(subprocess.check_output([ZROUTE, "keygen"]))
    return path


def get_fingerprints(node: Node) -> list[str]:
    return node.get_json("/v1/status")["key_fingerprints"]


def rotate_key(fleet: Fleet) -> None:
    """Run the three steps of docs/runbook.md on the running nodes."""
    old_key, new_key = fleet.key_file.read_bytes(), subprocess.check_output([ZROUTE, "keygen"])
    for keys in (old_key + new_key, new_key + old_key, new_key):
        previous = get_fingerprints(fleet.get_running_nodes()[0])
        staged_path = create_key_file(fleet, "staged.key")
        staged_path.write_bytes(keys)
        staged_path.rename(fleet.key_file)
        fleet.wait_for_all(lambda node, previous=previous: get_fingerprints(node) != previous, 10, "the reload")
