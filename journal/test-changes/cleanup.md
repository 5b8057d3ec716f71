# Test changes for the deletions and the transport fixes of 0.4.0

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| The unit tests of `log/downgrade.rs`; `gap_from_a_rollback_outlasts_restarts_without_the_log_of_that_release` (K324, an expected failure) | Conversion of a log for 0.1.0 and 0.2.0 | Deleted | The rollback is deleted |
| `every_tuning_field_is_parsed`, `tuning_error_names_the_invalid_text` | Use `flush`, `redundancy` and `topology=regional` | Use `topology=uniform`, and `topology=ring` as the invalid value | Those modes are deleted |
| `upgrade_on_full_tmpfs_fails_running_proxy.py --start` | The agent starts on a full tmpfs beside a proxy of 0.1.0 | Deleted; the case without `--start` stays | The support for those proxies is deleted |
| `upgrade_without_table_file_cannot_restart.py` | A proxy of 0.1.0 holds the old table; the agent restarts | No proxy; the agent also has a table file and its route | The same |
