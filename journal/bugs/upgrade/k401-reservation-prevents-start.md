# K401: the reservation for a table's conversion prevents a start

**Found by** a model that tested the fix of [K325](k325-failed-conversion-changes-header.md), which caused it.

**Symptom.** On a full table of 0.2.0 with 16 KiB free in its file system, the agent exits and asks for 256 KiB. The conversion used to fit.

**Cause.** The reservation is an upper bound, and leaves the table's slack of 64 KiB free.

**Open.** No fix was tried. An exact bound needs a trial conversion on a copy of the table. The reservation stays, since the refusal names its cause and loses nothing, while K325 could lose the table.

**Test.** `tests/faults/upgrade/conversion_reserve_prevents_start_on_full_table.py` is expected to fail.
