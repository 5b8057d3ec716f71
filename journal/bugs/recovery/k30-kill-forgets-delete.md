# A kill made an agent forget a delete that it had shown

**Found by** a model that checked request histories of 26a8a18.

**Symptom.** After the restart, an older update from a lagging peer made the deleted instance a fresh route. Without such an update,
two survivors of the owner had equal versions and unequal rows.

**Cause.** Lookups saw the delete at the commit, and its version and tombstone were saved at the end of the step.

**Fix and cost.** Both are now [committed with the rows](k28-kill-drops-owner.md). Saving them just before the commit would not have been
enough, since a restart used to commit whatever had been stored.

**Tests.** `kill_before_the_commit_rolls_back_rows_and_versions`, and `kill_forgets_shown_delete.py`, also with `--no-update`.
