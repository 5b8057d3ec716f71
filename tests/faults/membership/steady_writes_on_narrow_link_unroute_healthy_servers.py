"""Small steady writes over a narrow link make healthy servers count as dead, because padded hellos fill the link.

Promise (docs/guarantees.md): a healthy server's routes do not change, and an empty answer is fresh only if no instance runs.
Trigger: two regions share a link of 16 kB/s each way, with a tail-drop queue of 1 s and no other loss. One server rewrites
one row of 200 random bytes ten times a second.
--control omits the writes.
Expected: every answer has the unchanged route of each server.
"""

# case: fixed timed K310

import heapq
import mmap
import os
import select
import time

from delayed_network import DESTINATION_OCTET_OFFSET, SOURCE_OCTET_OFFSET, DelayedNetwork
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from workloads import make_bulk_upserts

BYTES_PER_S, MAX_QUEUE_DELAY_S, ONE_WAY_DELAY_S = 16_000, 1, 0.075
DURATION_S, WRITE_INTERVAL_S, MIN_PADDED_BYTES = 50, 0.1, 1200


class NarrowNetwork(DelayedNetwork):
    """Limits the rate between nodes with odd and even addresses, once is_limited[0] is set."""

    def __init__(self):
        self.is_limited = mmap.mmap(-1, 1)
        # The bytes offered to the link in smaller and in full-size packets.
        self.byte_counts = memoryview(mmap.mmap(-1, 16)).cast("Q")
        self.idle_times = [0.0, 0.0]
        super().__init__()

    def schedule_packet(self, packet):
        """Return the packet's arrival time, or None if the queue drops it."""
        now, side = time.monotonic(), packet[SOURCE_OCTET_OFFSET] % 2
        if side == packet[DESTINATION_OCTET_OFFSET] % 2:
            return now
        if not self.is_limited[0]:
            return now + ONE_WAY_DELAY_S
        self.byte_counts[len(packet) >= MIN_PADDED_BYTES] += len(packet)
        sent_at = max(now, self.idle_times[side]) + len(packet) / BYTES_PER_S
        if sent_at - now > MAX_QUEUE_DELAY_S:
            return None
        self.idle_times[side] = sent_at
        return sent_at + ONE_WAY_DELAY_S

    def forward_packets(self, descriptor):
        queue = []
        while True:
            if select.select([descriptor], [], [], max(0.0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
                packet = os.read(descriptor, 2048)
                if arrival_time := self.schedule_packet(packet):
                    heapq.heappush(queue, (arrival_time, packet))
            while queue and queue[0][0] <= time.monotonic():
                os.write(descriptor, heapq.heappop(queue)[1])


def find_changed_answers(nodes):
    answers = {(node.name, owner.name): node.get_route_ids(owner.name) for node in nodes[-2:] for owner in nodes}
    return {pair: route_ids for pair, route_ids in answers.items() if route_ids != ["web-1"]}


network = NarrowNetwork()
with Fleet(6, ["syd", "nrt"]) as fleet:
    for node in fleet.nodes:
        node.commit_changes([make_upsert("web-1", node.name)])
    time.sleep(6)
    network.is_limited[0], start, changed_answers = 1, time.monotonic(), {}
    while not changed_answers and (elapsed_s := time.monotonic() - start) < DURATION_S:
        if not IS_CONTROL:
            fleet.nodes[0].commit_changes(make_bulk_upserts(1, 200))
        changed_answers = find_changed_answers(fleet.nodes)
        time.sleep(WRITE_INTERVAL_S)
report_result(
    bool(changed_answers),
    f"changed answers by (observer, owner) after {elapsed_s:.0f} s: {changed_answers}; bytes per second in both directions, "
    f"in smaller and in full-size packets: {[round(byte_count / elapsed_s) for byte_count in network.byte_counts]}",
)
