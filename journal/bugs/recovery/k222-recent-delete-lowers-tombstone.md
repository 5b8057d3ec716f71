# K222: a peer's outdated delete let a deleted row return

**Found by** the property test `several_disk_losses_never_expose_a_superseded_row`, in a random case that a model saw fail.

**Symptom.** After two disk losses, a row that a client had deleted was routed again.

**Cause.** A peer had applied one delete of the id, and got a later one by a snapshot, without its key. Its reply to the owner named the first. The owner
took its own later tombstone for a [failed write](k22-failed-write-in-closed-gap.md), since the peer had that version and an earlier entry, and lowered it.
A third history's write between the two deletes then won.

**Fix.** A delete never reverts a tombstone. If the owner's delete did fail, it may take effect like any failed write.

**Test.** `outdated_recent_delete_of_a_peer_does_not_replace_a_later_tombstone` fails without the fix, as does the saved case of the property test.
