# K521: a purge during long delays makes a healthy server count as dead

**Found by** a model, in simulator seed 281013650 of 4a2b9fb. Another model traced it. It was not run on real agents.

**Symptom.** All paths of a region's hubs had a one-way delay of 2.8 s. When a removed member of that region was purged, other regions ended the routes of another member, for 0.2 s on the first observer.

**Cause.** That member's heartbeats crossed two delayed hops, and so arrived about 6 s old. Heartbeats are positions in a region's roster, which the purge changed. The hub discarded those
that were in flight with the old roster, and had no newer one for 2.8 s. The age thus passed the 9 s of [K84](k84-consecutive-pauses.md), although the delays alone stay below it.

**No fix was tried.** A node could keep the previous roster and read positions by it.

**Test.** `purge_of_a_member_changes_no_route_over_two_delayed_hops` is expected to fail. The scenario fails in 12 of 12 seeds, and in none without the removal.
