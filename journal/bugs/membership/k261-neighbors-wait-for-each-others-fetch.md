# K261: two neighbors waited for each other's fetch

**Found by** a model that traced a simulator seed on an unreleased tree, where two hubs lacked a change for over 2 s.

**Cause.** A node that has been told to wait for a neighbor's fetch reports its own as in progress. It refused the neighbor on which it
depended only while a request or a page was outstanding, and not between two requests. Two nodes could thus renew each other's wait of 700 ms up to 12 times.

**Fix.** A fetch remembers the neighbor that has made it wait, and is unavailable to it until the next request. That neighbor then asks elsewhere.

**Cost.** None measured. A cycle of three or more nodes still ends only at the bound on waits.

**Test.** `fetch_is_unavailable_to_the_neighbor_that_has_made_it_wait` fails without the fix. The first seed no longer gives its history.
Another model found the same in seed 247021322, which fails P3 without the fix and passes with it.
