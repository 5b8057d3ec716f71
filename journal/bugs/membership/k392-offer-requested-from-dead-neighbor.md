# K392: a large write waited for a request to a dead neighbor

**Found by** a model, with simulator seed 260009727.

**Symptom.** A write of 1,978 rows took over 2 s to reach one region, while a hub of that region restarted and a server of a nearby region was killed.

**Cause.** The parts were sent to the restarting hub. The other hub had offers from several regions, and the nearest one's was due first. That neighbor had died after its offer,
and an outstanding request blocked all others for 1 s.

**Fix.** A link that has closed or missed a hello, which takes at most 700 ms, gets no request, and its outstanding requests block no other.

**Cost.** If hellos are lost or late while a requested item is in transit, the node can request a second copy up to 1 s sooner than before.

**Test.** `offered_parts_are_requested_elsewhere_once_the_asked_neighbor_has_missed_a_hello`, which failed before the fix.
