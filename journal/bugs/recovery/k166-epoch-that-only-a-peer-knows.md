# K166: a peer masked a healthy owner for good, over an epoch that nobody held

**Found by** a model, with the simulator's `clock-step-with-disk-loss` and `duplicate-name` faults. It was not run on real agents.

**Symptom.** An owner had started from an empty disk with its clock behind. One peer then masked it without end, which breaks P8.

**Cause.** A holder of the lost, higher epoch refused that peer's fetch and exited before it had told the owner. The peer waited for
the owner to reach that epoch, but reported only the versions that it held, all of which the owner had.

**Fix.** The peer also reports the epoch for which it waits. An owner below it opens a later one.

**Cost.** One more small message with each fetch of such a peer.

**Test.** `owner_is_routed_after_a_peer_has_heard_of_its_lost_later_epoch_from_a_process_that_exits` failed before the fix.
