# Cases that changed their group on 8 cores

No limit, workload or assertion of these scripts has changed.

| Case | Change | Reason |
| --- | --- | --- |
| K44, `replacement_masks_its_owner_everywhere.py` | `timed` | It failed beside builds, at a load of 60. Its 100,000 deletes must arrive before the deadline of a stop. Confined to one busy core, 0.4.0 failed one of three runs, and 97fdb504 two |
| K1003, `steady_large_transactions_keep_owner_out_of_checkpoint.py` | `timed` | At that load, two of three attempts had no verdict: the first fetch did not end under the writes, probably K95 |
| K1045, `follower_never_ends_fetch_of_busy_owner.py` | `soak` | It takes over three minutes while the bug is open |
| K1140, `purge_after_refused_write_makes_conflicts_of_successor.py` | Runs with `--retention` | Since the fixes of leaves, its first trigger no longer shows the bug, for an untraced reason. K1151's script has only that trigger, and passed once, although nothing has fixed its cause |
| K1075, `stale_or_waiting_lookup_leaves_lookup_threads.py` | Skips a thread that ends while its CPU time is read | One attempt had no verdict for that reason |
