# Retention purged owners whose death was not verified

**Found by** a model that tested membership.

**Symptom.** An agent that heard no peer for longer than `retention` gave fresh empty answers for running apps, and lost its warning.
With a `retention` of 1 s, a restart of 1.5 s purged all live owners from a table that was still fresh.

**Cause.** The end of the retention period counted as proof of death, although the node had been cut off or down for all of it.

**Fix.** Only a verified death or a removal leads to a purge. `FailureDetector::verify_death` is gone.

**Cost.** The last server of a fleet keeps its dead peers, and its stale answers, until an operator runs `zroute member remove`. It cannot
tell its situation from a cut.

**Tests.** `node_that_hears_no_peer_purges_nobody` and `restart_that_outlasts_the_retention_period_purges_nobody`. In `tests/faults/`:
`isolated_agent_turns_fresh_after_retention.py` and `short_retention_purges_live_owners_at_restart.py`.
