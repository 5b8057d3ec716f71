# U6: a clock that was ahead at a reboot discarded the checkpoint

**Found by** a model that read the checkpoint's design.

**Symptom.** An owner with an empty disk recovered nothing.

**Cause.** Pages expired by the wall clock, to keep a purged server's rows from its successor.

**Fix.** Pages do not expire, and [a removal](../../design/reused-names.md) protects the successor.

**Tests.** `clock_ahead_at_reboot_expires_the_checkpoint.py`, and `backup_brings_no_purged_row_to_a_new_server_of_that_name` for the protection.
