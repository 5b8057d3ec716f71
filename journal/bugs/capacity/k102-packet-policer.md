# K102: behind a packet policer, a stopped instance stayed a fresh route

**Symptom.** With 300 packets/s admitted at each of six servers, and a write of 100,000 rows, a stop took over 5 s to end its fresh routes in 5 of 16 runs, and up to 8.7 s.

**Cause.** The lowest rate of the channels within a region is 1 MB/s, or 840 packets/s for each connection, so no loss could slow a transfer enough. Steadily paced packets took each of the policer's tokens as it
appeared, which left almost none for hellos and heartbeats. The receivers also acknowledged each packet, which exhausted the policer of a sender. A node cannot mask an owner for a stop that no heartbeat has reported.

**Fix.** A connection that loses half of its packets at that rate limits itself to the delivered rate, and sends in bursts of 100 ms. Four runs each, with counters on the policers:

| | Before | After |
| --- | --- | --- |
| Highest lag on each node | 2.1 to 4.2 s | 0.8 to 1.9 s |
| Packets dropped at the bulk write's owner, which receives mostly acknowledgements | 46 to 60% | 0 to 28% |
| Packets dropped at the other nodes | 49 to 80% | 24 to 53% |
| The bulk write | 21.7 to 23.6 s | 23.2 to 25.3 s |

The limit and the bursts were not measured apart.

**Rejected on paper.**

| Option | Reason |
| --- | --- |
| A lower floor in the control law | It halves the rate every 10 ms on one old loss sample, and treats 8% random loss within a region as congestion. Such a path would fall to the new floor |
| Mask an owner whose heartbeats are late | A stop could stay fresh for 5 s only if that took under 5 s, and a tolerated pause of 4 s reaches a lag of 5.6 s |
| More copies of heartbeats | They compete for the same tokens, and stops and hellos would still be lost |

**Tests.** `tests/faults/capacity/policed_link_delays_stop_until_bulk_write_ends.py`, and `transfers_through_a_policer_leave_it_open_for_other_packets` in a model.
