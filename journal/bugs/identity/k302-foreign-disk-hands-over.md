# K302: another cluster's data directory emptied a live server

**Found by** a model that tested the handover of K18, which caused it.

**Symptom.** A host started with a directory in which the same name had been emptied or drained. The live server lost its rows or routes.

**Cause and fix.** Those of [K300](k300-handover-from-refused-start.md): a refused start offered its whole replica, and now offers nothing.

**Test.** `disk_of_other_cluster_deletes_rows_of_live_server.py`.
