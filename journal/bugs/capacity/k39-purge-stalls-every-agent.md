# The purge of a dead region stalled every agent at once

**Found by** a model that tested the programs with large tables.

**Symptom.** Twenty owners of 250,000 rows died together. When their retention ended, writes on every survivor waited for 9.6 s
and all tables turned stale. With 31 owners, the watchdog ended an agent.

**Cause.** One owner's purge is a single step of about half a second, and `update_liveness` ran all that were due in one call.

**Fix.** Steps that change all rows of an owner share a `PassBudget`: purges, epochs after a reboot, moves to another region,
rollbacks of abandoned loads, and the archiving and restoring of lost state. Beyond a burst of 50,000 rows, such a step is followed by
a pause of 2 µs for each row. The time of the step itself refills nothing, since a slow host would otherwise never pause.

**Rejected, by reasoning.** Purging one owner in slices leaves a state in which versions are recorded and their rows are absent. That
means "deleted" if the owner returns meanwhile.

**Cost.** Purging 5 million rows takes 10 s longer. One owner is still one step, as its merge is.

**Tests.** `purges_of_large_owners_have_pauses_between_them`, `pause_follows_a_large_pass_however_long_it_took`, and
`tests/faults/capacity/purge_of_a_dead_region_stalls_every_agent.py`. That script's owners used to mute each other to save memory. A mute
[no longer does that](../membership/k1-mute-blocks-repair.md), so the script enlarges its tmpfs instead.
