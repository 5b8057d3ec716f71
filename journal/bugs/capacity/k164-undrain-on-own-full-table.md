# K164: an undrain on a full table exposed the owner's replaced rows

**Found by** a model, with the simulator's `drain-with-correction` faults. It was not run on real agents.

**Symptom.** A drained server acknowledged a correction for which its table had no space. After the undrain its own stale answers had the rows from before the correction.

**Cause.** [K37](../recovery/k37-undrain-overtakes-correction.md) holds rows back until the replica's watermark covers the correction. An owner's replica covers it at once, in memory outside the table.

**Fix.** If own changes do not fit while the server is drained, its rows in the table stay hidden until they fit.

**Cost.** Until then that server has no last known routes to its own instances.

**Test.** `undrain_on_a_full_table_exposes_no_own_row_that_an_earlier_write_has_replaced` failed before the fix.
