# An empty disk is verified before a rebooted peer has named its stored members

**Found by** a model that tested the checkpoint from the documents, on real agents.

**Symptom.** Of three servers, a peer reboots with a checkpoint that lacks a stop, the owner starts on an empty disk, and the holder of the stop is cut off.
Both give the stopped instance as a fresh route until the heal, although the peer's `members.json` has the holder.
It holds if the peer keeps its table or has no checkpoint, and if the owner starts from a backup.

| Time after the starts | Observed |
| --- | --- |
| 2.1 s | The owner recovers the row from the peer's checkpoint |
| 10.3 s | The owner is ready, lists two members, and routes the row |
| 13.1 s | The peer is ready, and both list the holder as dead |

**Cause.** Two of the three members that the peer reports are a quorum. Once the node was ready, `knows_all_members` required only a fresh table, but the peer floods its
stored members at the end of its own start. In between no holder was silent, so the disk counted as verified. Without a checkpoint, such a peer had no row to offer.

**Fix.** The disk is unverified while a peer that has reported more members than this node lists is still starting.

**Rejected.** Comparing the listed members with the expected ones in the ready phase: the stored counts never fall, so the removal of a dead holder would block the
verification for good. That comparison also ignores the reports once a neighbor is catching up, which is before its flood.

**Test.** `tests/faults/recovery/checkpoint_beside_empty_disk_routes_stopped_instance.py`.
