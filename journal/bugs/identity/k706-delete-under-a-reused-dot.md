# K706: a delete under a reused dot never reaches the peers

**Found by** simulator seed 9501012 with `--extra-faults revert,running-copy`, in the commit that fixed K705. It was the only failure of 1,254 new seeds.

**Symptom.** An owner without the restore counter is reverted twice to one snapshot, and deletes a row. The fleet never converges: the owner shows a conflict, and its peers route the row.

**Cause,** from the trace and not confirmed by a fix. The row is of a later writer of the first run. The second run has used the delete's dot for a write that the peers have seen, so they ignore the delete.
The owner merges the row beside its own tombstone. Both sides then have equal dots and entries, and the digest covers no tombstone, so nothing compares them.

**Open; no fix was built.** Next to try: when the owner compares all rows with a peer, it repeats each unverified delete whose dot the peer has seen without its tombstone,
as it does for a drain. Or the digest covers the tombstones.

**Test.** `delete_after_two_reverts_unroutes_the_row_of_an_abandoned_writer` is expected to fail.
