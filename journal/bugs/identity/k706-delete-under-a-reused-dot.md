# K706: a delete under a reused dot never reaches the peers

**Found by** simulator seed 9501012 with `--extra-faults revert,running-copy`, in the commit that fixed K705. It was the only failure of 1,254 new seeds.

**Symptom.** An owner without the restore counter is reverted twice to one snapshot, and deletes a row. The fleet never converges: the owner shows a conflict, and its peers route the row.

**Cause.** The row is of a later writer of the first run. The second run has used the delete's dot for a start of the same key, so the peers ignore the delete.
The owner merges the row beside its own tombstone, which makes it a conflict. The digests differ at first, but a peer's repair then drops the second run's entry, and takes no tombstone of a dot
that it has seen. When the owner compares, both sides have equal dots and entries, and no hash covered the tombstones.
The reverse occurs too: if the peers have the tombstone and the owner lacks it, only the owner routes the row.

**Fix.** A tombstone decides the standing of a remaining row only in a forked history. There the register hash now covers the tombstones above `forgotten`, and a mismatch makes the owner query all rows.
A merge that finds a tombstone on one side only, or with two keys, raises its writer's `forgotten` to it. That register is a maximum, so the replicas converge.

**Cost.** All rows of writers concurrent with that delete become conflicts, as after 64 deletes. Peers route the row until the comparison.

| Option | Why it was not built |
| --- | --- |
| Repeat unverified deletes, as drains are | Nothing starts the comparison if the entries are equal. It misses the reverse case, and a restart forgets what is unverified |
| Join the tombstones of both sides | A dot can have two keys, and an abandoned tombstone would delete an acknowledged row with a lower reused version |
| Hash only the tombstones of remaining rows | Tombstones have only a hash of the key, so each head would need a scan of the rows |

**Tests.** `delete_after_two_reverts_unroutes_*`, and `deletes_of_two_keys_under_one_version_*` for both directions with equal entries.
