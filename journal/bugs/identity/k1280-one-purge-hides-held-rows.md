# K1280: one node's purge hid rows that all others held

**Found by** a model that tested the fix of K1107 with one shorter `retention`.

**Symptom.** An owner with an empty disk lost its rows and its drain.

**Cause.** It accepted any node's remembered purge like an operator's removal.

**Fix.** A start restores the writers that only a purge names, if it recovers any. A first attempt also required its predecessor in a neighbor's link map, which the script's only neighbor has purged. So an old checkpoint that is in reach at the start passes on its rows (K1282).

**Tests.** `one_short_retention_hides_rows_of_lost_disk.py`.

**What remains,** by a model's reading. The list of purged writers is only in memory, until the table is fresh. So a restart before the recovery, or a late holder, may leave the rows hidden.
If an operator removes the same writers after one peer's purge, the list may restore them.
