"""A link with latency between the agents' network namespace and that of a client."""

import fcntl
import os
import select
import struct
import time
from collections import deque

from bridged_network import run_shell
from delayed_network import IFF_NO_PI, IFF_TUN, TUNSETIFF

API_IP = "10.7.0.1"


def create_delayed_link(round_trip_s: float) -> None:
    """Connect the namespace `client` to API_IP through two TUN devices."""
    descriptors = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for descriptor, name in zip(descriptors, (b"api", b"client"), strict=True):
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name, IFF_TUN | IFF_NO_PI))
    run_shell(
        "mount -t tmpfs tmpfs /run && ip netns add client && ip link set client netns client && "
        f"ip address add {API_IP}/24 dev api && ip link set api up && nsenter --net=/run/netns/client sh -c "
        "'ip address add 10.7.0.2/24 dev client && ip link set client up'"
    )
    if os.fork():
        return
    queue = deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else 1
        for source in select.select(descriptors, [], [], timeout_s)[0]:
            queue.append((time.monotonic() + round_trip_s / 2, sum(descriptors) - source, os.read(source, 2048)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])
