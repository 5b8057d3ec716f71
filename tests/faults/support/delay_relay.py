"""A UDP relay that delays or drops the gossip between the nodes of a fleet."""

import heapq
import itertools
import select
import socket
import threading
import time

from harness import GOSSIP_PORT, Fleet, Node


class DelayRelay:
    """Create it before the fleet starts. Each node then advertises an address of the relay."""

    def __init__(self, fleet: Fleet) -> None:
        self.delays_s: dict[frozenset[str], float] = {}
        self.isolated_ips: set[str] = set()
        self.sockets: dict[str, socket.socket] = {}
        for node in fleet.nodes:
            relay_ip = node.ip.replace("127.1.", "127.2.")
            self.sockets[node.ip] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            self.sockets[node.ip].bind((relay_ip, GOSSIP_PORT))
            node.extra_arguments.append(f"--advertise-addr={relay_ip}:{GOSSIP_PORT}")
            node.extra_arguments += [
                f"--join={seed.ip.replace('127.1.', '127.2.')}:{GOSSIP_PORT}"
                for seed in fleet.nodes[:1]
                if seed is not node
            ]
            node.start = lambda seeds=None, bootstrap=False, start=node.start: start([], bootstrap)
        threading.Thread(target=self.forward_packets, daemon=True).start()

    def set_rtt(self, node: Node, other: Node, rtt_ms: float) -> None:
        self.delays_s[frozenset((node.ip, other.ip))] = rtt_ms / 2000

    def forward_packets(self) -> None:
        queue, counter = [], itertools.count()
        destination_ips = {relay_socket: ip for ip, relay_socket in self.sockets.items()}
        while True:
            timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
            for relay_socket in select.select(list(destination_ips), [], [], timeout_s)[0]:
                packet, (source_ip, _) = relay_socket.recvfrom(65536)
                destination_ip = destination_ips[relay_socket]
                if self.isolated_ips & {source_ip, destination_ip}:
                    continue
                due_time = time.monotonic() + self.delays_s.get(frozenset((source_ip, destination_ip)), 0)
                heapq.heappush(queue, (due_time, next(counter), source_ip, destination_ip, packet))
            while queue and queue[0][0] <= time.monotonic():
                _, _, source_ip, destination_ip, packet = heapq.heappop(queue)
                self.sockets[source_ip].sendto(packet, (destination_ip, GOSSIP_PORT))
