# K492: an epoch above a namesake's clock undid a delete

**Found by** a model, in the simulator. It has not been shown on real processes.

**Symptom.** A cut-off server is replaced, and the replacement deletes a row. After the heal and the handover, the row is routed. One of 200 seeds showed it.

**Cause.** The original opened an epoch at the heal. The replacement, whose clock was slightly behind, learned of it at once, and so its own epoch jumped over 2 minutes ahead.
The original took a history of that epoch for one from before its table, and moved its rows above it.

**Fix.** An outranked process delays its epoch until its clock has passed the other's versions, if those are at most 1 s ahead.

**Cost.** Its writes wait up to 1 s longer.

**What remains.** Clocks that differ by over 1 s, which is K21.

**Test.** `handover_of_many_deletes_puts_no_row_in_doubt` in the simulator, whose seed 22 failed without the fix.
