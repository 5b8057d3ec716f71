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

**Probable cause,** by reading. Two of the three members that the peer reports are a quorum. Once the node is ready, `knows_all_members` requires only a fresh table, and no longer
compares the listed members with the expected ones. So no holder is silent, and the disk counts as verified. Without a checkpoint, such a peer had no row to offer.

**State.** Open. The next thing to try is to keep that comparison in the ready phase.

**Test.** `tests/faults/recovery/checkpoint_beside_empty_disk_routes_stopped_instance.py`.
