# Watches and listings called a withdrawn row routable

**Found by** a model that tested the clients of 26a8a18.

**Symptom.** A full table had unrouted a row for a stop, which the owner then lost with its disk. Until the owner rewrote the row, 1.5 s later,
watches and listings had it with `routable: true`.

**Cause.** Only the table's tries knew of withdrawals. Other interfaces relied on the owner being masked, which ends with its new epoch.

**Fix.** The view of an owner carries the versions of its withdrawn rows, and those have the verdict `masked`. A row that is withdrawn
while its owner is routable is sent to watchers again.

**Cost.** One set entry for each withdrawn row.

**Test.** `watch_routes_withdrawn_row_after_disk_loss.py`.
