# K860: a reboot lists the lost write of two

**Found** by seed 93 of `tests/soak/identity`, as a violation of P1. Commit 2f34aeb3 has it too. It is open.

**Cause.** A row has two concurrent entries: one from a lost disk, and one from the disk that replaced it. `choose_shown_entry` prefers that of the live boot.
After the next reboot neither is, so the higher version wins. That is the lost one if the clock was behind at the recovery. Both entries stay stored, and neither is routed.

| Option | Verdict |
| --- | --- |
| Prefer the entry whose writer precedes one of the live boot by `parent` links | Not tried. Every replica must render the key again when such a writer arrives, which can be later than the boot's link record |
| The owner repeats the shown entry before or at the reboot | Not tried. It would supersede the other history without a client's write |

**Test.** `reboot_lists_lost_write_instead_of_newer_write.py` is expected to fail.
