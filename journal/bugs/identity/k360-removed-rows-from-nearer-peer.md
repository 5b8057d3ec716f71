# K360: removed rows returned from a lagging peer

**Found by** a model that checked histories of clients' requests. 0.2.0 shows it too.

**Symptom.** A server is removed while some peers are cut off. Its name starts among those with an empty disk, and the removed rows return on every server.

**Cause.** A process accepted a removal only until its table was first fresh. Any later one counted as a removal of itself, which it revoked.

**Failed attempt, with epochs.** A start dropped what it had recovered, if a removal that covered all of it arrived before the first epoch.
A model then showed a lost write: the removal can be outdated, since the server may have returned, and a later recovery deleted the rows on their holders, as in
[K490](k490-outdated-removal-deletes-rows.md). With writer ids a removal only hides rows, and a revocation outranks its acceptance, so that obstacle is gone.

**Fix.** What matters is not when the removal arrives, but whether the operator's agent knew this data directory. The log stores the first version of the directory's writers.
A removal names the last writers that its agent knew, and each writer starts above its base. So if all named writers start below that version, the agent knew none of this
directory's, and the removal is accepted at any time, also after a reboot.

A directory that only recovers rows had no writer, so its own removal would have looked like its predecessor's. It now announces one once it is fresh. That costs one writer for each lost disk.

| Other option | Why not |
| --- | --- |
| Compare the sequences of link records | It needs no writer, but the lagging peers also miss the predecessor's last records, so only the wall clock would order them |
| Store the first writer's id, and test whether a named writer follows it | A backup of the directory does not know its later writers, and would hide their rows |
| Delay the recovery until all members have answered | It slows every start after a disk loss, and the only holder may fail meanwhile |

**The price.** An agent that has been cut off since before a disk loss can remove the name later. That equals a late removal, so the rows that were recovered and not written again are hidden at the heal.
They were hidden before too if the heal came during the start, and the runbook writes them again after any disk loss.

**Limits.** A named writer whose record the directory lacks is compared by its last version, which follows its host's clock. If that was ahead, the removal is revoked as before, which loses nothing.
So is one that names no version.

**Tests.** `late_removal_is_revoked_by_replacement.py` failed without the fix, also with `--reboot`. Its `--own-removal` fails without the announcement.
`removed_rows_return_from_nearer_lagging_peer.py` has the original race, and `outdated_removal_deletes_recovered_rows.py` the failed attempt.
