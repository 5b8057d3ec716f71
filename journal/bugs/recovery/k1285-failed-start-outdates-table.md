# A failed start made the current table count as outdated (K1285)

**Found by** a model that tested the fix of K1108.

**Symptom.** After a start had failed at another `table-path`, the next one at the original path listed no rows of dead servers.

**Cause.** A start stored its table's location before it had opened the table.

**Fix.** It stores the location once the table is open, and before it applies any change.

**Test.** `failed_start_hides_current_table.py`.

**What remains,** by a model's reading. A start that fails after it has opened the table, as on an unreadable log, still outdates the other one.
