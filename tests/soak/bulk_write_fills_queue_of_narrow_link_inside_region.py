"""A bulk write fills the queue of a narrow link inside a region, so small stops wait behind it and their owner is masked.

Promises: PROP-3 (a small stop waits for no bulk write), PROP-1 (2 s), BRIEF-14 (load flaps no healthy server's routes).
Trigger: the observer's inbound link has 2 Mbit/s and a FIFO queue without a limit. Another server of its region writes
5 MB once, and then stops one instance every 0.3 s.
Expected: each stop ends its route within MAX_DELAY_S, and the owner's unchanged instance stays a fresh route.
Observed: the sender builds a queue of 5 to 17 s. A stopped instance is a fresh route for up to 9 s, and the owner is masked.
--pause also pauses the observer for 0.6 s in each 1.5 s. Before 53130961, the queue then mostly stayed below 0.5 s.
--control leaves out the bulk write.
"""

# case: open soak K1291
# case: open soak K1291 -- --pause

import heapq
import mmap
import os
import select
import sys
import time
from typing import NoReturn

from delayed_network import DESTINATION_OCTET_OFFSET, DelayedNetwork, get_last_octet
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import is_hub
from workloads import RouteSampler, make_bulk_upserts, start_thread, write_canaries

BYTES_PER_SECOND, PAUSE_S, RUN_S = 250_000, 0.6, 0.9
STOP_COUNT, DURATION_S, MAX_DELAY_S = 60, 30, 2


class ShapedNetwork(DelayedNetwork):
    """Limits the rate toward the node whose last octet is state[0]. state[1] is the greatest queue delay in ms."""

    def __init__(self) -> None:
        self.state = memoryview(mmap.mmap(-1, 8)).cast("I")
        super().__init__()

    def forward_packets(self, descriptor: int) -> NoReturn:
        queue, idle_at = [], 0.0
        while True:
            select.select([descriptor], [], [], max(0.0, queue[0][0] - time.monotonic()) if queue else 1)
            try:
                for _ in range(64):
                    packet, now = os.read(descriptor, 2048), time.monotonic()
                    if packet[DESTINATION_OCTET_OFFSET] == self.state[0]:
                        idle_at = max(idle_at, now - 0.003) + len(packet) / BYTES_PER_SECOND
                        self.state[1] = max(self.state[1], int(1000 * (idle_at - now)))
                        heapq.heappush(queue, (idle_at, packet))
                    else:
                        os.write(descriptor, packet)
            except BlockingIOError:
                pass
            while queue and queue[0][0] <= time.monotonic():
                os.write(descriptor, heapq.heappop(queue)[1])


def repeat_pauses(node: Node) -> None:
    while node.is_running():
        node.pause()
        time.sleep(PAUSE_S)
        node.resume()
        time.sleep(RUN_S)


def measure_stop(owner: Node, observer: Node, instance_id: str) -> float:
    """Return the seconds from the stop to the start of the last lookup that has had the instance as a fresh route."""
    owner.commit_changes([make_upsert(instance_id, "job", "stopped")])
    start, delay_s = time.monotonic(), 0.0
    while True:
        elapsed_s = time.monotonic() - start
        if instance_id not in (observer.get_route_ids("job") or []):
            return round(delay_s, 1)
        delay_s = elapsed_s
        time.sleep(0.02)


network = ShapedNetwork()
with Fleet(4, ["nrt"]) as fleet:
    write_canaries(fleet)
    time.sleep(5)
    wait_until(lambda: sum(map(is_hub, fleet.nodes)) == 2, 30, "the region has two hubs")
    observer, owner = (node for node in fleet.nodes if not is_hub(node))
    network.state[0] = get_last_octet(observer)
    if "--pause" in sys.argv:
        start_thread(repeat_pauses, observer)
    time.sleep(2)
    owner.commit_changes([make_upsert(f"job-{index}", "job") for index in range(STOP_COUNT)])
    time.sleep(1)
    if not IS_CONTROL:
        owner.commit_changes(make_bulk_upserts(12_000, 400))
    sampler, delays_s, end = RouteSampler([observer], [f"canary-{owner.name}"], 0.1), [], time.monotonic() + DURATION_S
    while time.monotonic() < end and len(delays_s) < STOP_COUNT:
        delays_s.append(measure_stop(owner, observer, f"job-{len(delays_s)}"))
        time.sleep(0.3)
    failures = sampler.stop_sampling()
    report_result(
        bool(failures) or max(delays_s) > MAX_DELAY_S,
        f"a stopped instance was a fresh route for up to {max(delays_s)} s; the queue reached {network.state[1]} ms; "
        f"failed lookups (count, seconds): {failures}",
    )
