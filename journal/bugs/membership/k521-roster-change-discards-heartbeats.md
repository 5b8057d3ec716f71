# K521: a purge during long delays makes a healthy server count as dead

**Found by** a model, in simulator seed 281013650 of 4a2b9fb. Another model traced it. It was not run on real agents.

**Symptom.** All paths of a region's hubs had a one-way delay of 2.8 s. When a removed member of that region was purged, other regions ended the routes of another member, for 0.2 s on the first observer.

**Cause.** That member's heartbeats crossed two delayed hops, and so arrived about 6 s old. Heartbeats are positions in a region's roster, which the purge changed. The hub discarded those
that were in flight with the old roster, and had no newer one for 2.8 s. The age thus passed the 9 s of [K84](k84-consecutive-pauses.md), although the delays alone stay below it.

**Fix.** A roster's digest is the sum of its ids, so the difference of two digests names the member. A node now reads positions by its own roster before up to 16 removals, and by its roster
without one member whose heartbeat is over 9 s old. Keeping only the previous roster would miss a sender that purges first. Live members are no candidates, since each is a chance of 2^-32 to misread a roster.

**What remains.** Heartbeats in flight are still discarded at a join, and when a sender is several purges ahead.

**Tests.** `purge_of_a_member_changes_no_route_over_two_delayed_hops` failed in 12 of 12 seeds before. `heartbeats_in_flight_count_whichever_end_has_purged_a_member` covers both orders.
