# K901: the history of a recovering server marks no gap

**Found by** `tests/soak/features`: four reads in the 6 s after a start from a backup lacked the changes of 202 acknowledged writes.

**Cause.** The gap is recorded with the merge of the recovered changes. Until then the history ended with the backup's last change, and looked complete.

**Fix.** It ends with a gap until the start has ended. A 503 would also be right, but the history helps most when a start hangs. A revert already waited for the start.

**Test.** `tests/faults/api/history_of_recovering_server_has_no_gap.py`.
