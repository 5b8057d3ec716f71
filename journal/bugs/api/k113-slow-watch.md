# A slow watcher kept a stopped instance as fresh

**Found by** a model that tested the clients of 26a8a18.

**Symptom.** A watcher handled 1,000 lines a second. After a write of 40,000 rows and a stop, it still had a fresh route to that instance 15 s later.

**Cause.** A watcher's rows counted as fresh while lines arrived. Up to 32 MiB could wait for it, with the heartbeats among them, and no line had a time.

**Fix.** When the oldest waiting line is 5 s old, the age at which a table turns stale, the agent sends `freshness` with `stale` ahead of the queue. It repeats
that in place of heartbeats, and ends it once the oldest line is younger. `synced` after a slow snapshot is stale in the same way. Existing clients need no change for this.

The agent cannot see lines in the client's socket or in a proxy between them. So each [`commit` line](k60-incomplete-output.md) has the time since the request, from which
a client computes the age of its rows with its own monotonic clock.

**Rejected, by reasoning.** A `reset` after 5 s would give a slow client a snapshot that is longer still, without end. A wall-clock time would need synchronized clocks.

**Cost.** One reading of the clock for each chunk.

**What remains.** A client that ignores `elapsed_ms` learns that it is stale only after it has read its own buffers.

**Tests.** `slow_watch_routes_to_stopped_instance_as_fresh.py`, which fails without the fix, and `watcher_is_stale_while_it_is_behind_and_fresh_once_it_has_caught_up`.
