# `explain` called a dead owner alive

**Found by** a model that tested the status page and the command line.

**Symptom.** After a restart with all peers paused, `zroute explain` said that an instance's owner was alive, while `zroute members` showed it dead.

**Cause.** A restarted agent keeps every owner's routability until it has caught up, and the reason was derived from that alone.

**Fix.** The reason says that the route is only last known. The verdict stays `routable`, since stale lookups do return the route,
and watches must not drop it during a quick restart. There is no cost.

**Test.** `agent_that_starts_alone_keeps_the_routes_of_its_fleet`.
