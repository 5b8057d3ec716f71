# An invalid transaction with known versions got no quarantine entry

**Partly fixed.** Found by the model that [reviewed 73572fb](test-changes.md#review-of-73572fb).

**Symptom.** A faulty owner reused versions that the receiver held, with invalid content. Nothing was applied, but nothing was logged either.

**Cause.** The check for duplicates came before validation, or ignored its result.

**Fix.** A whole transaction that can be validated in one step is validated also as a duplicate, and reported once. Its versions are not quarantined, since the node holds valid rows for them.

**Cost.** One validation of a small bulk transaction that sync has delivered first.

**What remains.** A transaction in parts, or of several frames, whose versions are held. The same goes for parts from an earlier epoch. Assembling those would take the memory budget
of transactions that the node needs, and so mask healthy owners. That was not attempted.

**Tests.** `invalid_transaction_with_held_versions_is_reported_once_and_changes_nothing` failed before the fix. `invalid_parts_with_held_versions_are_reported` is expected to fail.
