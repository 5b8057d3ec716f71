# K1034: a revert of checked rows left no route until their first check

**Found by** a model that tested the release.

**Symptom.** All servers gave fresh empty answers, also after `--wait` had succeeded.

**Cause.** The revert's one transaction ended the new rows and restored the earlier ones as pending.

**Fix.** The revert runs the checks of the instances that it starts before it commits, and the writer stores a pass for those that have passed.

**Rejected.** The result in the history may be hours old. Writing the rows as `starting` first would make two transactions, and leave one after a failure.

**Cost.** Such a revert takes up to 3 s longer. A check that fails or takes longer leaves its row pending, as before.

**Tests.** `revert_of_checked_rows_ends_all_routes.py`.
