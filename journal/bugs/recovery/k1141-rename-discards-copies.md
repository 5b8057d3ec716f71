# K1141: the rename of a cluster discarded every table and checkpoint

**Found by** a model that followed the documented rename while one disk was lost.

**Symptom.** The lost disk's last changes were gone, and a stopped instance was routed.

**Cause.** Both had the hash of the former name, which keeps a moved host's table out (K304).

**Fix.** They are accepted under any name if they belong to a log that the driver has accepted: the table by the id in the log, and the checkpoint by its directory. A table without its log is still refused. An operator who moves a host and deletes only `identity.json` now imports its copies of other servers too, beside its own rows and `members.json`.

**Tests.** `cluster_rename_discards_rows_of_other_servers.py`, also with `--reboot`.
