# K210: a restart lost a removal if the name started with its peers

**Found by** a model that checked histories of clients' requests.

**Symptom.** All agents restarted after a removal, and the removed server started from a backup with the first of them. Its stopped instance was a fresh route everywhere.

**Cause.** A stored removal was flooded only at the end of the catch-up, and only if the name had issued no record by then.

**Fix.** [A removal no longer depends on a record](k146-outdated-removal-marker.md#one-value-for-each-removal). A node merges its stored one as soon as it learns of the name,
and sends it to a process that starts under it. An owner that gets it after its start still unroutes its outdated rows. It has no cost of its own.

**Test.** `removal_is_lost_when_name_starts_with_its_peers.py`, also with `--empty`.
