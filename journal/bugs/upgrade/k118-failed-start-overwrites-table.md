# A start that failed had already overwritten the table

**Found by** a model that tested the clients of 26a8a18.

**Symptom.** On a full tmpfs, an upgraded agent exited because its DNS port was in use, and the running proxy had no routes from then on.

**Cause.** The table was created, over the previous one, before the DNS and xDS sockets were bound and the log was read.

**Fix.** The table is opened after all of those. It costs nothing.

**A start that succeeds** with space for only one table also overwrote it, and a proxy with the library of format 1 got `Corrupt`.
Deleting the file frees nothing while the proxy maps it, and a refused start would make the server dead for the fleet. The agent now
unlinks a table of another format, and keeps its own in a memfd. The code that restores a deleted table gives it the path once it fits.

**Cost.** Until then the table's memory is outside the file system's limit, no new library reader can open it, and a restart
finds no table.

**Test.** `upgrade_on_full_tmpfs_fails_running_proxy.py`, also with `--start`. Each failed without its fix.

**A restart in that state** exited, as a model that tested the fix showed (`upgrade_without_table_file_cannot_restart.py`). An empty marker beside the path
now lasts as long as the state, and lets the next start use a memfd too. A memfd for every start without space was rejected: readers of a
deleted table of this format would stay fresh without its stops, and the file system would no longer bound the table.
