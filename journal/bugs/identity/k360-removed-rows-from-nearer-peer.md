# K360: removed rows returned from a nearer lagging peer

**Found by** a model that checked histories of clients' requests. 0.2.0 shows it too.

**Symptom.** A server is removed while its region is cut off. Its name starts with an empty disk as the cut ends, and the removed rows return on every server.

**Cause.** The start recovered the first holder's copy before a farther holder's answer brought the removal. It then took those versions for its disk's, and revoked the removal.

**Failed attempt, reverted.** A start that began without versions dropped what it had recovered, if a removal that covered all of it arrived before the first epoch.
A model then showed a lost write: the removal can be outdated, since the server may have returned. The recovered rows had revoked such a removal. Without them the start recorded
its `removal_end`, and a later recovery deleted the rows on their holders, as in [K490](k490-outdated-removal-deletes-rows.md).

Delaying the recovery until a quorum has answered was rejected by reasoning: it would slow every start after a disk loss, and the only holder may fail meanwhile.

**Open.** A start cannot tell a current removal from an outdated one, and a lost write is worse than a returned row. The rows are unroutable if the removal has purged a later change.

**Tests.** `tests/faults/identity/removed_rows_return_from_nearer_lagging_peer.py` is expected to fail, also with `--stop`. `outdated_removal_deletes_recovered_rows.py` failed with the attempt.
