# Overload that sustained itself

## Problem

At 3,000 nodes on 50 hosts, all owners wrote their rows at one instant: 400,000 rows, 10 MB into every node. That needs
about 10 s of these hosts' network. After 50 s the tables held 85% of the rows, the hosts were still saturated, and healthy
members had been declared dead. Two earlier runs had passed only because their hosts began at different times.

## Causes

| Cause | Evidence | Fix |
| --- | --- | --- |
| Transactions of up to 8 KiB had just moved to the live class, which has no congestion control. An owner fell back to bulk when it saw heavy traffic, but 3,000 owners that write at once see none | Hubs received all 10 MB twice, unpaced | Each node decides as it forwards: above 512 KiB/s, transactions over 400 bytes go on as bulk |
| The duplicate filter forgets after 2.5 to 5 s. Bulk queues were longer, so transactions could circulate between the hubs | At 1,800 nodes: 700 Mbit/s per host with no retransmission, few records and almost no new rows | A transaction whose versions the replica holds is dropped |
| Lost hellos caused link records, and those more loss | 1.3 records a second from every node, 1.2 MB/s into each | A budget per node that shrinks with the fleet's size |
| Within a region, loss of up to 40% counted as random, and the rate never fell below 5 MB/s per connection | 30 to 50% loss in the hosts' queues, which are shorter than the 30 ms delay threshold | 8% and 1 MB/s |

These four were measured together. At 1,800 nodes on 24 hosts, the tables held 92% of the rows after 30 s and were
stalling; afterwards they held 99.5% after 29 s, with the traffic falling.

**A wrong guess:** slowing records by the rate at which a node receives them. Under congestion the records are stuck in
queues, so the signal is weakest when it is needed. It remains as a debounce, behind the budget.

## Pacing against false deaths

A delayed record can omit the link that keeps a member alive. So a record is exempt if it reconnects a neighbor that this
node's map shows as unreachable. That leaves 1.5 s for it to spread, and in one saturated run two of 3,000 nodes missed it
and unrouted a healthy server. A node that had just given up a datagram then waited 3 s longer. [suspicion.md](suspicion.md)
has the rule that replaced both.

## One large transaction

| Change | Effect |
| --- | --- |
| Validation in slices, with one zstd frame per 128 KiB | Live items no longer wait for the validation of 100,000 rows at each of six hops. Not measured alone |
| Transactions of up to 8 KiB as fragments in the live class | A busy owner's grouped writes had waited behind the 2 MB message on the bulk channel. Not measured alone |
| A hub's bulk transfers start at 40 MB/s together, not 25 MB/s each | In the congestion model, 17 × 2 MB through 500 Mbit/s: 2.46 s with 22 MB dropped became 1.07 s with none. On an unlimited uplink it is slower, by about 0.7 s |
| Six NACKs with doubling waits instead of four within 100 ms, and 80 MB/s toward all children together | At 3,000 nodes, the slowest fresh change beside a 100,000-row write took 688 ms instead of 3,245. One run each, with different seeds |
| Replicas wait 2.5 ms per kB for an announced transaction, not 1 ms | They had fetched the same rows by sync while the transaction was still on its way. Not measured alone |

## Result

At 3,000 nodes on 106 hosts with 1,000 lookups/s each, all owners rewrote 400,000 rows at one instant. The change took 27 s,
no route flapped, and the final tables were equal. So the overload ends, though slowly.

| Version | Agents per host, lookups/s | One owner | All owners |
| --- | --- | --- | --- |
| Before the shared first rate | 47, 1,000 | 11.0 and 9.8 s | 17.8 and 13.3 s |
| With it | 29, 1,000 | 4.1 s | 6.2 s |
| With it | 29, 50,000 | 5.3 s | 9.4 s |
| Longer NACKs and the shared rate within a region | 29, 50,000 | 5.5 s | 10.8 s |

[bulk.md](bulk.md) continues with the bulk changes, and [heal.md](heal.md) with the flap after a 10-minute cut.
