# K401: the reservation for a table's conversion prevents a start

**Found by** a model that tested the fix of [K325](k325-failed-conversion-changes-header.md), which caused it.

**Symptom.** On a full table of 0.2.0 with 16 KiB free in its file system, the agent exits and asks for 256 KiB. The conversion used to fit.

**Cause.** The first guess was the table's slack of 64 KiB, and that an exact bound needs a trial conversion. The figures showed otherwise: about 9,660 words were free at the top of the
file, 8,192 of them slack, and the conversion needed under 400. The reservation added 2,048 words for the rounding of a listed block to its class, also where it used the top.

**Fix.** That margin applies only to a listed block.

**Limit.** A conversion that needs more than a full table has free beside its slack still needs the file to grow, as with hundreds of servers.

**Test.** `tests/faults/upgrade/conversion_reserve_prevents_start_on_full_table.py` failed before.
