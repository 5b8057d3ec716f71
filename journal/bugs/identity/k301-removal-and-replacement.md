# K301: a removed and replaced original lost its rows

**Found by** a model that followed the runbook's procedure for a dead server on one that was only cut off: it removed and replaced it.

**Symptom.** The original kept the name at the heal, but its rows from before the cut were deleted on every server.

**Cause.** The replacement recovered the original's history. It dropped the rows that the removal had purged, and recorded their versions. The original then recovered
from the replacement, by a handover or through peers, and took a seen version without a row for a delete.

**Fix.** `keep_purged_rows` gives such a row a new version, since peers that followed the replacement have deleted the old one. It does so only if no client can have
deleted or stopped the row: the other history has no purged change, replacement of all rows or delete of an unknown key that the owner has not seen.
A refused start also [neither recovers nor hands over](k300-handover-from-refused-start.md) any more.

**Cost.** One more pass over the owner's rows in a recovery of a name that was once removed. If the replacement has forgotten the id of a delete, the purged rows stay deleted.

**Tests.** `row_that_only_a_removal_has_purged_from_another_history_stays`, and `removal_and_replacement_delete_rows_of_live_server.py`, whose `--alternate` needs no handover.
