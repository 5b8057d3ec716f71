# A muted owner recovered nothing after a disk loss

**Found by** two models that tested the programs.

**Symptom.** The runbook's "Bad update" muted an owner on every other server, and the owner then lost its disk. It became ready
with no rows, or with those of a backup. The runbook's `apply --replace` then deleted the others everywhere.

**Cause.** A muting peer answered the owner's holder query with "nothing", and served it no snapshot.

**Fix and cost.** The same as for [the blocked repair](../membership/k1-mute-blocks-repair.md): a mute no longer affects replication.

**Tests.** `muted_owner_recovers_no_rows.py` and `muting_peers_withhold_rows_from_recovery.py` in `tests/faults/`.
