# An invalid transaction with known versions got no quarantine entry

**Found by** the model that [reviewed 73572fb](../../test-changes/before-0.3.0.md#review-of-73572fb).

**Symptom.** A faulty owner reused versions that the receiver held, with invalid content. Nothing was applied, but nothing was logged either.

**Cause.** The check for duplicates came before validation, or ignored its result.

**Fix.** A whole transaction that can be validated in one step is validated also as a duplicate, and reported once. Its versions are not quarantined, since the node holds valid rows for them.

A first fix ended there, since assembling larger duplicates would take the memory budget of transactions that the node needs, and so mask healthy owners.
They now have a budget of their own, and are validated in slices while no other validation waits. This covers parts and whole transactions with held versions, parts
of an earlier epoch, and a transaction that becomes a duplicate between two parts. Only what comes from the owner is validated, since no node forwards an invalid one.

**Cost.** One validation of a bulk transaction that sync has delivered first, at the owner's neighbors, and up to 92 MiB under a faulty owner. Duplicates beyond that budget are dropped unread.

**Tests.** `invalid_transaction_with_held_versions_is_reported_once_and_changes_nothing`, `invalid_parts_with_held_versions_are_reported` and the three tests after it fail without the fixes.
