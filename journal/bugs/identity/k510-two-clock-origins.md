# K510: a pause during the restore of a table undid a stop

**Found by** a model that tested the fix of [K15](../recovery/k15-lost-write-wins-with-clock-behind.md).

**Symptom.** With correct clocks, a cut-off server's older write replaced its replacement's stop, and the instance was a fresh route. It needed a pause of
the replacement, the original or a peer while that agent restored its table. The case of the peer was a regression of K15's saved write times.

**Cause.** The agent read the boot clock and the Unix time before `Node::new`, but set the node's time zero after it. For the life of the process, its
write times and the times that it saved in the table were too early by the duration of the restore. The simulator restores in no time.

**Fix.** Time zero is the reading that `Node::new` gets. The first call into the node sees the restore as a stall, like a pause directly after the start.

**Cost.** The restore counts for at most 0.7 s of the run time that limits a start, and for at most 0.2 s of the lease clock.

**Tests.** `slow_restore_lets_older_write_beat_newer_stop.py` and `pause_in_start_of_peer_undoes_stop_of_replacement.py`, also with `--owner`.
