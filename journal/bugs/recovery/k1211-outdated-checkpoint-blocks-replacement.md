# K1211: an outdated checkpoint blocked its replacement

**Found by** a model that tested the fix of [K1003](k1003-copy-never-finishes.md). No release has the bug.

**Symptom.** A checkpoint had 16 MiB for 5 MiB of rows, and 2 MiB were free. Every rewrite failed, so no later change was stored. After a reboot and the owner's disk loss, a stopped instance was `running`.

**Cause.** That fix kept the oldest file whatever its size, and nothing is appended to that file.

**Fix.** A rewrite that lacks space deletes the oldest file if the new one is then expected to take at most half of the space. The estimate is the table's size times the compression ratio of the frame that does not fit.

**Options.** The table's size alone would exceed the whole outdated file for rows that compress well. Always deleting the oldest file is K1003.

**Cost.** On such a disk no checkpoint is complete until the rewrite ends, as in 0.4.0. If the other rows compress much worse than that frame, the rewrite can still fail.
If the estimate is above half of the space, the outdated file stays, and the agent warns.

**Test.** `tests/faults/recovery/outdated_checkpoint_blocks_its_replacement.py`.
