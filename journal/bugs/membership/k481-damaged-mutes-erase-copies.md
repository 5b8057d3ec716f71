# K481: a damaged muted.json erased the peers' copy and overrode a backup

**Found by** a model that tested the fix of [K412](k412-mute-during-rollback.md), which caused it.

**Symptom.** After one start with a truncated `muted.json`, the mute stayed lifted even when a current backup was restored.

**Cause.** The unreadable names counted as changed by an earlier release, so the empty list got the next sequence.

**Fix.** A start without the names ignores their sequence. It recovers the peers' copy, as after a disk loss.

**Cost.** Deleting `muted.json` lifts no mute that a peer holds.

**Test.** `damaged_mutes_erase_copies_and_backup.py` fails without the fix.

**Open.** A model that tested the fix found that the damaged file is no longer replaced if no peer holds mutes, so its warning returns at every start. No fix was tried.
`damaged_mutes_warning_survives_restarts.py` is expected to fail.
