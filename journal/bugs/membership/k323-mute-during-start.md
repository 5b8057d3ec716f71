# K323: a mute or unmute during a start lost the other mutes

**Found by** a model, as a lead from reading the fix of [K3](k3-mute-passes-all-checks.md). Another model reproduced it.

**Symptom.** After a disk loss, an unmute that the agent accepted before it had heard a peer lifted all other mutes.

**Cause.** The request gave the disk's incomplete list a sequence above that of the peers' copy.

**Fix.** The start compares a peer's copy with the sequence that it has loaded, and applies its own requests on top. Refusing requests until the agent is ready
was rejected, since the start may be waiting for the owner that the operator wants to mute.

**What remains.** Those requests are kept in memory, so a restart before any holder is heard still loses the other mutes. A holder
[sends its copy back](k410-start-overwrites-mutes.md) only if that is later than the record's, and a request makes the record's later. A low sequence for such
requests was rejected: after a restart the holder's copy would undo them. A fix needs a sequence for each name, with tombstones, and was not attempted for lack of time.

**Cost.** None.

**Tests.** `unmute_during_start_loses_other_mutes.py` fails without the fix. With `--late-holder` it is expected to fail.
