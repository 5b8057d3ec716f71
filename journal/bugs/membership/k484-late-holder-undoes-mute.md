# K484: a returning peer undoes a mute if the clock has gone back (open)

**Found by** a model that tested the fix of [K410](k410-start-overwrites-mutes.md), which caused it.

**Symptom.** A server loses its disk, starts with its clock an hour behind while the last holder of its mutes is paused, mutes an owner and restarts.
When the holder returns, the mute is lifted. Only the log has a warning.

**Cause.** A running process adopts mutes with a higher sequence, which is a wall-clock time. The requests that apply on top of them do not survive a restart.

**Why it stays.** No fix was attempted: it needs the sequence for each name that [K323](k323-mute-during-start.md) lacks. A revert would bring back K410, which
loses a mute with correct clocks, after only a disk loss and one seed's restart.

**Test.** `late_holder_undoes_mute_with_clock_behind.py`, which is expected to fail.
