# K161: a clone in another region never exits

**Found by** a model, with the simulator's `duplicate-name` faults. It is open, and was not run on real agents.

**Symptom.** An agent starts under the name of a live server, with another `region`. It changes no route and never becomes ready, but it does not exit after 12 s either.

**Cause.** Since [K11](k11-copied-configuration.md) the exit needs a heartbeat of the other process. Heartbeats are positions in a region's roster, and the
clone has its name in the roster of its own region, so it reads none.

**Why it is not fixed.** Without that condition a paused peer ends a rebooted agent again. No other proof was tried.

**Test.** `clone_in_another_region_refuses_to_start` is expected to fail. Random scenarios keep a clone in its original's region.
