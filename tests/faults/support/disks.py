"""Backups, disk loss and size-limited file systems."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import Node


def back_up_disk(node: Node) -> None:
    shutil.copytree(node.data_directory, f"{node.data_directory}.backup")


def lose_disk_and_table(node: Node, restores_backup: bool = False) -> None:
    """Call replace_disk with the backup of back_up_disk, or with none."""
    replace_disk(node, Path(f"{node.data_directory}.backup") if restores_backup else None)


def create_backup(node: Node) -> Path:
    backup = Path(tempfile.mkdtemp(dir=node.fleet.directory)) / "data"
    shutil.copytree(node.data_directory, backup, ignore=shutil.ignore_patterns("*.tmp"))
    return backup


def replace_disk(node: Node, backup: Path | None) -> None:
    """Kill the agent, delete its table, and leave it with backup or with no data directory."""
    node.kill()
    node.table_path.unlink(missing_ok=True)
    replace_directory(node.data_directory, backup)


def restore_snapshot(node: Node, backup: Path) -> None:
    """Like replace_disk, but as a snapshot of the whole disk, which the agent cannot recognize as a copy."""
    node.kill()
    # A snapshot keeps the birth time of members.json, and the equal change and modification times of the log.
    members_path = (node.data_directory / "members.json").rename(node.data_directory.with_suffix(".members"))
    replace_disk(node, backup)
    members_path.replace(node.data_directory / "members.json")
    log_path = node.data_directory / "rows.log"
    log_path.write_bytes(log_path.read_bytes())


def delete_state(node: Node) -> None:
    shutil.rmtree(node.data_directory)
    node.table_path.unlink(missing_ok=True)


def replace_directory(destination: Path, source: Path | None) -> None:
    shutil.rmtree(destination)
    if source:
        shutil.copytree(source, destination)


def mount_tmpfs(path: Path, size: str) -> Path:
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
    return path


def mount_table_file_system(node: Node, size: str) -> None:
    """Put the table of a node that has not started on its own tmpfs of `size`, such as "64m"."""
    node.table_path = mount_tmpfs(Path(f"/dev/shm/{node.fleet.directory.name}-{node.name}"), size) / "routes.table"


def fill_file_system(directory: Path, free_bytes: int = 0) -> None:
    """Allocate a file that leaves free_bytes in the file system of directory."""
    is_shared = directory.stat().st_dev == os.stat(tempfile.gettempdir()).st_dev
    assert not is_shared, f"{directory} is not on a file system of this script"
    release_file_system(directory)
    with open(directory / "filler", "wb") as file:
        for _ in range(20):
            size = shutil.disk_usage(directory).free - free_bytes
            if size <= 0:
                return
            # ext4 keeps the blocks of a failed allocation, so each attempt continues at the end of the file.
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def release_file_system(directory: Path) -> None:
    (directory / "filler").unlink(missing_ok=True)
