# A changed region deleted a recovering owner's rows everywhere

**Found by** three models that tested the programs, independently of each other.

**Symptom.** A server returned under its name with an empty disk and another `region`. Its 500 rows vanished from all six servers.
From a backup, every server routed again to an instance that it had shown as stopped.

**Cause.** The region is part of each row's key in the table. A node therefore handled a link record with a new region by purging
the member and adding it again. The record arrived before the owner had recovered, so each peer deleted the only copies.

**Fix.** The member keeps its index, replica, confirmation and heartbeat. `Writer::set_owner_region` takes the rows out of their tries,
changes the region, and inserts them again. The records themselves stay, so a kill at any store loses no row. Without table space, or
while the [pass budget](../capacity/k39-purge-stalls-every-agent.md) is spent, the node accepts the record, masks the owner and moves the rows later.

The first version of the fix covered only the peers. Another model then showed that the moved agent discarded its own table, which can
hold the only copy of writes that an old disk lacks. It now resumes that table, and moves its own rows in the same way.

**Rejected, by reasoning.**

- Holding the record back until the recovery ends still purges a holder that returns later.
- Archiving, clearing and restoring the rows needs space for a second copy, and shows watchers a delete of each.
- Refusing the record while the table is full leaves no path to the owner, which then counts as dead.

**Cost.** Two passes over the owner's rows on each node. A lookup during them omits those rows, and is stale if it finds no other.

**Tests.** `lost_disk_in_another_region_recovers_all_rows_and_stops`,
`full_table_keeps_the_rows_of_a_moved_owner_and_masks_it_until_it_has_space` and `kill_after_any_store_of_a_region_change_loses_no_row`.
`start_in_another_region_recovers_the_writes_that_only_its_table_holds` covers the agent's own table.
In `tests/faults/`: `region_change_discards_table_and_undoes_stop.py`,
`region_change_after_disk_loss_deletes_rows.py`, `lost_disk_with_other_region_loses_all_rows.py` and
`region_change_with_old_disk_loses_acknowledged_writes.py`.
