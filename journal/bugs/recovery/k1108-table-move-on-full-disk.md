# K1108: a table outlived a run at another path on a full disk

**Found by** a model that changed `table-path` and rolled that back.

**Symptom.** A stopped instance was a last known route.

**Cause.** Only the log told a table that a later process had run, and that process could not write it.

**Fix.** `table-location.json` is overwritten in place if it cannot be replaced, and a table at another location than the last counts as outdated. A run on a read-only disk, or on a full one that copies on write, still leaves no trace.

**Tests.** `earlier_table_path_undoes_stop_after_run_on_full_disk.py`.
