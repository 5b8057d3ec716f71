# K860: a reboot lists the lost write of two

**Found** by seed 93 of `tests/soak/identity`, as a violation of P1. Commit 2f34aeb3 has it too. It is fixed.

**Cause.** A row has two concurrent entries: one from a lost disk, and one from the disk that replaced it. `choose_shown_entry` preferred that of the live boot.
After the next reboot neither is, so the higher version won. That is the lost one if the clock was behind at the recovery. A conflict within one boot ended at the reboot in the same way.

| Option | Verdict |
| --- | --- |
| Prefer the entry whose writer precedes one of the live boot by `parent` links | Wrong, by reading. The writer after the merge has both entries in its base, and its `parent` is the higher rank, which is the clock again. A new boot also has no writer until it writes |
| The owner repeats the shown entry before or at the reboot | Not built. It would supersede the other history without a client's write |
| List all such rows as conflicts | It needs no clock, but the listed address would still change to the lost one at the reboot |
| Prefer the boot that has a writer after the other's entry, and list a conflict if neither or both have | Chosen |

**Fix.** The owner announces the writer that follows such a merge at once, instead of at its next write. That record proves that this boot has run after the lost write.
It does so only while one of its rows has a sibling that no writer of its boot knows, so two live boots of a name cannot answer each other's records for ever.
A replica renders its siblings again when a further writer of an ended boot arrives.

**The conflict is necessary.** If the owner reboots before the holder returns, no boot has seen both writes. A replacement that wrote after the original's last write, and before its reboot, leaves the same entries and records.
There the other write is the later one.

**Tests.** `reboot_lists_lost_write_instead_of_newer_write.py`, and `siblings_of_ended_boots_*` in `replica_tests.rs`. The merge's property tests now have two ended boots, and passed 150,000 cases each.
