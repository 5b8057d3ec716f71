# K360: removed rows returned from a nearer lagging peer

**Found by** a model that checked histories of clients' requests. 0.2.0 shows it too.

**Symptom.** A server is removed while its region is cut off. Its name starts with an empty disk as the cut ends, and the removed rows return on every server.

**Cause.** The start recovered the first holder's copy before a farther holder's answer brought the removal. It then took those versions for its disk's, and revoked the removal.

**Fix.** A start that began without versions drops what it has recovered, if a removal that covers all of it arrives before the first epoch. A reply that arrives after the
removal adds no purged row either, although its request was earlier.

Delaying the recovery until a quorum has answered was rejected by reasoning: it would slow every start after a disk loss, and the only holder may fail meanwhile.

**Cost.** None in a start without a removal.

**What remains.** From the code: the recovered rows count as the disk's if the start began with a backup, or if the agent restarts with its table before the removal arrives.
They are unroutable if the removal has purged a later change.

**Tests.** `tests/faults/removed_rows_return_from_nearer_lagging_peer.py`, which failed without the fix, also with `--stop`, and
`name_that_joins_through_a_peer_without_the_removal_keeps_no_removed_row` in the simulator.
