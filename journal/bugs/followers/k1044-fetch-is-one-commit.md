# K1044: a follower never stored a rewrite that fitted its table

**Found by** a model that tested followers.

**Symptom.** After a restart it stayed stale for good, with the stopped instances.

**Cause.** A fetch was one commit, which needs space for the new rows beside the old ones. Its failure ended the connection.

**Fix.** If that reservation fails, the follower masks the owner, hides the rows that stop, and stores the changes one by one with the agent's own functions, now in `data/table_space.rs`. If the result does not fit, only that owner stays masked and is fetched again each second.
It leaves 256 KiB to the others. The connection stays, since another owner's deletes may free the space.

**Tests.** `follower_never_stores_rewrite_that_fits_its_table.py`, `full_table_is_stale.py`, `changes_that_do_not_fit_mask_their_owner_and_apply_their_stops`.
