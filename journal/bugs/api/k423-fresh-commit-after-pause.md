# K423: after a pause, a watch committed old rows as fresh

**Found by** a model that checked recorded histories.

**Symptom.** After a pause of over 5 s, a watch sent a `commit` with the present time about 0.1 s before the line that said `stale`. A client that had timed out routed to stopped instances in between.

**Cause.** Only the periodic renewal published staleness, and it runs after a step's events and their commit.

**Fix.** Every commit first publishes any staleness or incompleteness. Only their end waits for the renewal.

**Cost.** One more read of the table's freshness for each commit, while a watch is open.

**Test.** `tests/faults/api/watch_commits_old_rows_as_fresh_after_pause.py`.
