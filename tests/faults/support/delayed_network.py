"""Delays gossip packets between loopback addresses, by routing them through a TUN device of the script's namespace."""

import fcntl
import heapq
import mmap
import os
import select
import struct
import subprocess
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NoReturn

from harness import GOSSIP_PORT, Node

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
SOURCE_OCTET_OFFSET, DESTINATION_OCTET_OFFSET = 15, 19


def get_last_octet(node: Node) -> int:
    return int(node.ip.rsplit(".", 1)[1])


class DelayedNetwork:
    """Create it before any thread or agent. It supports up to 250 nodes."""

    def __init__(self) -> None:
        self.delays_ms = memoryview(mmap.mmap(-1, 2 * 256 * 256)).cast("H")
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN | IFF_NO_PI))
        for device in ("all", "delay0"):
            for name, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
                Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
        subprocess.run(
            ["ip", "-batch", "-"],
            text=True,
            check=True,
            input=f"""link set delay0 up txqueuelen 20000
            route add default dev delay0 table 100
            rule add priority 20 lookup local
            rule del priority 0
            rule add priority 10 iif lo ipproto 17 dport {GOSSIP_PORT} lookup 100
            """,
        )
        if os.fork() == 0:
            self.forward_packets(descriptor)

    def set_delay(self, source: Node, destination: Node, delay_ms: int) -> None:
        self.delays_ms[get_last_octet(source) * 256 + get_last_octet(destination)] = delay_ms

    def set_region_rtts(self, nodes: Sequence[Node], rtts_ms: Mapping[tuple[str, str], int]) -> None:
        for source in nodes:
            for destination in nodes:
                pair = (source.region, destination.region)
                self.set_delay(source, destination, rtts_ms.get(pair, rtts_ms.get(pair[::-1], 0)) // 2)

    def forward_packets(self, descriptor: int) -> NoReturn:
        queue: list[tuple[float, bytes]] = []
        while True:
            select.select([descriptor], [], [], max(0.0, queue[0][0] - time.monotonic()) if queue else 1)
            try:
                for _ in range(64):
                    packet = os.read(descriptor, 2048)
                    delay_ms = self.delays_ms[packet[SOURCE_OCTET_OFFSET] * 256 + packet[DESTINATION_OCTET_OFFSET]]
                    heapq.heappush(queue, (time.monotonic() + delay_ms / 1000, packet))
            except BlockingIOError:
                pass
            while queue and queue[0][0] <= time.monotonic():
                os.write(descriptor, heapq.heappop(queue)[1])
