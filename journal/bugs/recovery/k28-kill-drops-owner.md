# A kill during a busy step dropped all routes of an owner

**Found by** two models that tested storage and the libraries of 26a8a18.

**Symptom.** After SIGKILL during a merge or a burst of transactions, the restarted agent had no route, not even a stale one,
to unchanged instances of a healthy owner, and had forgotten that owner's stops.

**Cause.** A row survived a kill from the moment it was stored, but versions and tombstones were saved only at the end of the
step. The restart inferred the missing versions from the rows, and discarded the owner if there were more than 1,000.

**Options.**

| Option | Why not |
| --- | --- |
| Accept any number of unrecorded versions | A delete leaves no row to infer from, so an older upsert revives it |
| Save the highest version that the rows may reflect, and mask the owner below it | Every kill gives stale answers, those show half a transaction, and a forgotten delete leaves digests unequal while its owner is dead |
| A redo log in the table | A merge would need up to 48 MiB more, and deletes must work without space |

**Fix.** A commit of the table is now atomic across a kill. New and replaced records carry a flag until one store to the header, the
commit point. A restart rolls back before that store and forward after it. Each owner has a journal in the table that is committed by
the same store, and holds the replica's epoch, versions, tombstones and archives. A restart thus finds exactly the replica of one commit,
and masks nothing. A debug assertion compares the journal with the replica after each step of the simulator.

Three more windows of this kind were closed. An owner became visible before the end of its load was saved. The archive of a lost state
had no saved reference while it was created or restored. On a full file system, a member's state was empty while it was overwritten.

**Cost.** The first start after the upgrade builds a new table. Readers see none of the new words and flags, so the table has a
separate version for writers, and proxies keep their library. Each change
makes three more stores, and each member takes about 400 more bytes. A transaction behind a gap, and a merge, need space for their
tombstones, and are deferred without it. The time per change was not measured.

**Tests.** `kill_after_any_store_loses_nothing` reopens the table after every store, and now requires all of a commit or none.
`kill_after_slices_or_a_merge_keeps_every_row_and_version` covers the replica. On real agents: `kill_during_merge_drops_the_owner_from_the_table.py`,
`kill_during_catch_up_drops_owner_routes.py` and `kill_during_small_transactions_drops_owner_routes.py`.
