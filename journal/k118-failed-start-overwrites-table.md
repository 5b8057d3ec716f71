# A start that failed had already overwritten the table

**Found by** a model that tested the clients of 26a8a18.

**Symptom.** On a full tmpfs, an upgraded agent exited because its DNS port was in use, and the running proxy had no routes from then on.

**Cause.** The table was created, over the previous one, before the DNS and xDS sockets were bound and the log was read.

**Fix.** The table is opened after all of those. It costs nothing.

**What remains.** A start that succeeds on a file system with space for only one table must overwrite it. A proxy with the library of table
format 1 then gets `Corrupt` until it is upgraded. Deleting the file instead frees nothing while the proxy maps it.

**Test.** `upgrade_on_full_tmpfs_fails_running_proxy.py`. With `--start` it shows what remains.
