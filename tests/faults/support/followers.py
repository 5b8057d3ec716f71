"""Starts `zroute follow` beside a fleet."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

from harness import API_PORT, DNS_PORT, XDS_PORT, ZROUTE, Fleet, Node, wait_until


class Follower(Node):
    """A follower on its own loopback address. It is not in Fleet.nodes."""

    def __init__(self, fleet: Fleet, index: int, upstreams: Iterable[Node], table_path: Path | None = None) -> None:
        super().__init__(fleet, f"follower{index}", "", f"127.2.0.{index + 1}")
        self.table_path = table_path or self.table_path
        self.launch(upstreams)
        wait_until(self.is_ready, 30, "the follower is ready")

    def launch(self, upstreams: Iterable[Node]) -> None:
        arguments = [ZROUTE, "follow", f"--table-path={self.table_path}", f"--api-addr={self.ip}:{API_PORT}"]
        arguments += [f"--dns-addr={self.ip}:{DNS_PORT}", f"--xds-addr={self.ip}:{XDS_PORT}"]
        arguments += [f"--upstream={node.ip}:{API_PORT}" for node in upstreams]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log)

    def is_following(self, node: Node) -> bool:
        return bool(self.get_json("/v1/status")["upstream"] == f"{node.ip}:{API_PORT}")
