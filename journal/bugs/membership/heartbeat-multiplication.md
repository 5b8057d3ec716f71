# Heartbeats multiplied down a region's tree

**Found by** a model, when simulator seeds 1525, 3218 and 3631 did not end after an unrelated change had altered their histories.

**Symptom.** During a cold start, nodes of a large region sent thousands of heartbeat packets in 100 ms on each link.

**Cause.** A node relayed a batch for every packet of every uplink to which it had subscribed. A cold start forms a deep tree in which nodes have several such uplinks, so the rate grew exponentially with the depth.

**Fix.** A link relays at most one batch in 20 ms, and defers the next.

**Cost.** A heartbeat can wait 20 ms on each hop.

**Test.** `batches_from_parents_are_relayed_at_a_bounded_rate`. The three seeds end with the fix.
