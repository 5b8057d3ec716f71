# Epochs and the merge rule

## Problem

Replicas drop tombstones below their watermark, and an owner can come back with an old or empty disk. The two interact:
a row that the owner recovers from a peer has an old version, so it can arrive at a replica after the delete that covers
it has been dropped.

## First design: recovery within an epoch

The owner recovered lost rows in its current epoch. Each replica kept, per epoch, the earlier versions that the owner had
confirmed, and an ahead replica went on merging. A Python model of 60,000 histories found no fault.

Reading it for the Rust version showed one:

1. The owner recovers `k` at version 3 during epoch 2000. Replica S merges that; replica R does not yet.
2. The owner deletes `k` at version 2000. R applies it and drops the tombstone, since its watermark is 2001.
3. S, which has not seen the delete, sends R a snapshot. Version 3 is unseen at R, so `k` is back.

If recovery stays in the epoch, the two property tests in `data/replica_tests.rs` fail after 18,639 and 31,556 histories.
That rarity probably explains the model's miss.

The design also needed the confirmed set of every earlier epoch, which grows with the square of the restart count.

## Chosen: an epoch's past never changes

- Recovery opens a new epoch. R then cannot apply the delete before it has merged version 3.
- An ahead replica does not enter the new epoch. Its state stays a consistent view of the lost history, so the rule for
  rows in doubt needs only its version set, and no per-epoch history is stored or sent.

600,000 histories pass, half of them with up to five disk losses. With one loss nothing that a peer held is dropped.

The same step, "open an epoch and optionally restate some rows", then also served three other cases: voiding a
quarantined transaction, raising the minimum routable version after a late discovery of a reboot, and moving above a
lost epoch when the clock was behind.

## Smaller decisions

| Question | Options | Choice |
| --- | --- | --- |
| How long does an owner keep tombstones? | For the retention period; or a count | A count (16,384 to 32,768). Time needs a clock that survives restarts and steps, and 100 deletes/s for 72 hours is 26 million tombstones. Eviction raises a floor below which recovery drops unknown keys, so it is safe |
| Are large merges sliced? | By transaction, with a transaction id on each row; by app; not at all | Not at all, except later an owner's first merge ([heal.md](heal.md)). A merge deletes by absence and cannot know the transaction of a delete, so slices by transaction still break atomicity per app. The cost is one stall of the protocol thread, not of lookups, when a node fetches a very large owner |
| Must 3,000 replicas fetch when an owner restarts? | A merge each; or a flooded announcement | The announcement carries the version set and digest, and is a merge with no entries wherever they match |
| Does each flooded row carry its checksum? | Yes; or derive it | Derive it from content that the owner's transaction checksum has verified. It saves 4 incompressible bytes a row. Snapshots carry the sum of the stored checksums |
| Where is the drain flag? | A hidden row; or the link record | The link record, with its own sequence, repeated in the owner's answer to a head query. A hidden row could be dropped as in doubt, which would undrain a server |
