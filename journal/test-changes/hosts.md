# Tests changed with the host index and the gap set

| Test | Change | Reason |
| --- | --- | --- |
| `all_apps_are_stale_while_the_apps_of_one_gap_exceed_the_list` | Replaced by `only_the_apps_of_a_large_gap_are_stale_until_a_restart`, which checks every listed app, and all apps after a restart | It asserted U25 |
| `muted_owner_keeps_domain_offline.py` | `--drain` is gone. It gains `--follower`, and checks that an unmute restores the claims | A drain keeps its claims by design |
| `table_shrinking_strands_proxy.py --drop-privileges` | It still waits 30 s for a new file, but gives its verdict without one too | The fix keeps the file. The unfixed agent still replaces it, and fails |
