# K161: a clone in another region never exits

**Found by** a model, with the simulator's `duplicate-name` faults.

**Symptom.** An agent starts under the name of a live server, with another `region`. It changes no route and never becomes ready, but it does not exit after 12 s either.

**Cause.** Since [K11](k11-copied-configuration.md) the exit needs a heartbeat of the other process. Heartbeats are positions in a region's roster, and the
clone has its name in the roster of its own region, so it reads none.

**Fix.** The peer attests the heartbeat instead. Its reply to a starting node's digest says whether it has one under that name that is not overdue. A paused peer
only presumes its members alive, so it still cannot end a rebooted agent. A starting node no longer requests heartbeats of its own name.

**Cost.** One byte in that reply.

**Test.** `clone_in_another_region_refuses_to_start`. Random scenarios now combine a clone with a change of region.
