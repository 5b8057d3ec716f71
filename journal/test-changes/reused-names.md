# Tests changed with the fixes of reused names

| Test | Change | Reason |
| --- | --- | --- |
| `replica_of_a_name_that_no_link_map_has_is_deleted_and_adds_no_member` | The observer has a `retention` of 60 s. Its assertions and its 90 s are unchanged | It required the deletion after 60 s with any retention, which is K1150 |
| `removal_omits_superseded_writer_and_new_server_inherits_drain.py` | Its case is the new variant `--retention` | The first trigger no longer purges, and so passes without the fix |
| `table_older_than_retention_unroutes_successor.py --drain` | The old server also replaces its rows | That needs the purge to arrive before the first write |
| `alerts.test.yml` | The two series of `zroute_writers` are 7,168 and 7,167 | The alert's threshold has moved above that of the retirement |

Models that did not write these changes have found each as strict. They ran the second, which fails without its fix, and read the others. The third only adds a write to the trigger.
