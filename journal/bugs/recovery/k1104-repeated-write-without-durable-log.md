# K1104, K1146: a repeated write was acknowledged without a durable log

**Found by** two models: one failed all syncs after a restart (K1104), and one deleted the log of a running agent (K1146).

**Symptom.** A repeated stop or replacement got 200, and a reboot undid it.

**Cause.** A write that repeats committed rows causes no log write, and only a log write checked the file. The start took a log that it could not sync for committed.

**Fix.** The log thread knows which file holds the committed rows: the previous one if its sync has succeeded and it is not behind the table, and then the last that it wrote.
A reply that no log write covers passes through that thread, which compares the file's metadata. If it differs, the write gets 507 and the log is rewritten.
While a write to an intact log is outstanding the reply does not wait, so renewals still pass a stalled disk.

**Options.** A check each second leaves a window, and wakes every idle agent. A `stat` on the protocol thread can block on the disk. Letting repeats wait for any pending
checkpoint would block renewals on a stalled disk.

**Regression.** The first version also gave 507 while a healthy disk was still rewriting a log that was behind the table, as after the loss of a disk with many rows.
`largest_owner_is_served_merged_and_recovered_within_the_memory_bound` failed on that. Such a reply now waits for the rewrite, and takes its result.

**Cost.** One `stat` and one change of threads for each repeated write.

**Tests.** `repeated_stop_is_acknowledged_without_sync.py` and `repeated_write_is_acknowledged_without_log.py`.
