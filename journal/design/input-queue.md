# A queue of input in user space

**Problem.** An overloaded hub's socket held 5 s of packets, so its hellos and stops aged behind other data. With deltas, one read of 256 packets can be 11,000 changes.

**Option.** Read and acknowledge every datagram at once, handle about 1,000 new changes a step, and queue the rest with the urgent datagrams first. The wait counts toward the reports of congestion.

**Decision.** Not adopted. The code is in [`experiments/input-queue`](../../experiments/input-queue/README.md).

All figures are simulated, one seed each: `zroute-sim overload --regions iad,fra --core-share 0.03`. The build with the queue also had the new batch timers, and the other had unrelated changes to bulk failover.

| Nodes in a region; changes/s | Slowest stop without; with, s | Changes applied or merged each second without; with |
| --- | --- | --- |
| 12; 10,000 | 0.84; 1.3 | 5,800 to 8,700; 5,000 to 8,100 |
| The same, with a socket buffer of 416 KiB | 0.83; 1.0 | 6,400 to 8,800; 6,400 to 7,900 |
| 8; 18,000 | 3.4; 3.5 | 7,800 to 9,800; 7,300 to 9,100 |
| 8; 30,000 | 8.1; 6.4 | 8,200 to 9,900; 8,800 to 9,500 |

Without the queue, throughput is already level from 18,000 to 30,000 changes/s, and the p99 is below 1 s within 4 to 6 s of the load's end.

## Wrong guesses

- That stops wait mostly in the socket. Presumably rate control moves the backlog to the senders, where stops go first already; the wait was not traced.
- That 1,000 changes a step suffice. A hub that waits 600 ms for a core after each step gets more than that in one, so the budget has to grow with the wait.
