# K761: a start does not announce an abandoned write

**Found by** seed 35 of `verdicts_reach_every_node_whatever_the_disk_does`, once the checkpoint had changed that test's schedule. No checkpoint was read in that run.

**Symptom.** A peer masks a healthy owner for a missing stop, 4 s after that owner's restart.

**Cause.** A write that was abandoned on a stalled disk took effect at the restart. The start announced only the dots of its last writer, and that write was an earlier one's. The peer
heard of it 2 s later by anti-entropy, while its fetch of that owner was backing off for versions that no node had.

**Fix.** A start announces the highest ranges of all its dots. That alone was not enough: in seed 32 the announced dots joined a fetch that had
backed off for a lost version, and were dropped with it after its last attempt. New versions now return such a fetch to its second attempt.

Announcing the start's writer at once, a wrong guess, changed nothing in seed 35.
