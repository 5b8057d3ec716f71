# K304: another cluster's data directory becomes ready during a cut

**Found by** the model that fixed [K300](k300-handover-from-refused-start.md). fd8db26 shows it too.

**Symptom.** At the heal, that directory's deletes remove the rows of the live server with the same name.

**Cause.** Nothing in a data directory names its cluster, so peers take its history for that of a copy.

**Open.** No fix was tried.

**Test.** `disk_of_other_cluster_deletes_rows_of_live_server.py --cut`, expected to fail.
