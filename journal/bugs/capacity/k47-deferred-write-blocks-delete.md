# Deleting a write that did not fit never freed the receiver

**Found by** a model that stress-tested 26a8a18.

**Symptom.** A receiver ran out of space within a bulk write. After the owner had deleted those rows, it still held 9,000 of them and masked the owner.

**Cause.** The started transaction blocked the owner's later large transactions, and all fetches and merges.

**Fix.** While a transaction waits for space, the node fetches, and [merges](k46-merge-needs-second-copy.md) a snapshot that contains all of it.
That ends the transaction. Dropping it earlier could discard its only copy. The stops in transactions that wait behind it take effect at once.

The additional fetches changed the timing in `fetch_leaves_a_neighbor_that_lists_versions_and_does_not_serve_them`, and one seed failed: a new
pass over the neighbors could begin with the one that had just refused. It now begins with another.

**Cost.** A receiver without space repeats its fetch every 2 s, as it does for other deferred changes.

**Tests.** `merge_that_contains_a_transaction_without_space_ends_it` and `deleting_a_deferred_write_never_unmasks_its_owner.py`.
