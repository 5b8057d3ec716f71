# K133: the upgrade from 0.2.0 discarded every table

**Found by** a model that tested the operator's procedures.

**Symptom.** A server was down with a failed disk while the others were upgraded. Started from a backup, it lost a row and undid a stop
on all servers.

**Cause.** The fixes of the saved state changed the table's writer format, and an agent discarded a table of another one. All agents
upgrade at once, so all copies of a dead owner's rows went together.

**Fix.** The agent converts the table in place, and then starts as after any restart. Rows and tries need no change. Each step takes
effect with one store, and a later start continues after the last: the header, a wider copy of the owner table, each owner's journal and
state, and the node's state. 0.2.0 did not record which versions were deletes, so any may have been.

The first version copied the saved versions as they were. Upgrades after a kill under load showed that 0.2.0 can hold rows whose versions
it has not saved yet, so the conversion adds those.

A copy into a second file would have been simpler, but needs space for two tables. So it was not built.

**Cost.** Up to 1 KiB of table space for each server. Without it the start fails and says so, since a new table would overwrite the
rows. A table of 0.1.0 has no saved state to convert: that release lost it at every restart. The runbook has a step for it.

**Tests.** `tests/faults/upgrade/upgrade_discards_last_copies_of_dead_owner.py` fails without the fix. Two tests convert a table that 0.2.0 wrote:
`kill_after_any_store_of_a_migration_loses_nothing` and `released_table_is_resumed_whole_also_after_an_interrupted_migration`.
