# Test changes for the deletions and the transport fixes of 0.4.0

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| The unit tests of `log/downgrade.rs`; `gap_from_a_rollback_outlasts_restarts_without_the_log_of_that_release` (K324, an expected failure) | Conversion of a log for 0.1.0 and 0.2.0 | Deleted | The rollback is deleted |
| `every_tuning_field_is_parsed`, `tuning_error_names_the_invalid_text` | Use `flush`, `redundancy` and `topology=regional` | Use `topology=uniform`, and `topology=ring` as the invalid value | Those modes are deleted |
| `upgrade_on_full_tmpfs_fails_running_proxy.py --start` | The agent starts on a full tmpfs beside a proxy of 0.1.0 | Deleted; the case without `--start` stays | The support for those proxies is deleted |
| `upgrade_without_table_file_cannot_restart.py` | A proxy of 0.1.0 holds the old table; the agent restarts | No proxy; the agent also has a table file and its route | The same |
| `dead_seed_does_not_delay_a_new_server` | Fresh after 0.2 s with a dead seed | `only_a_silent_seed_delays_a_new_server_and_by_one_second`: 1.2 s with a dead seed, 0.2 s with two live ones | The fix of K272 is that wait |
| `empty_disk_recovers_from_a_seed_that_connects_after_the_join_of_another_fleet`, `disk_snapshot_from_before_the_other_members_founds_no_cluster` | Expected failures | Must pass; the first is renamed, and has two more regions | K272 and K14 |
| `only_member_never_ready_after_reboot.py` | `join` also has an address that never ran an agent; no `bootstrap` | `join` has only the removed servers; `--first-server` keeps that address and sets `bootstrap` | The old setup has the same inputs as K14's snapshot, and is now stale on purpose. `disk_snapshot_of_sole_member_gives_fresh_empty_answers.py` checks that it accepts writes and warns |
| `disk_of_other_cluster_deletes_rows_of_live_server.py --cut` | The setup waits for a fresh answer of the moved host | It waits until that host accepts writes or exits | The same. The verdict is unchanged |
| `delay_is_applied_and_cross_region_bytes_are_counted` | 31 bytes of Noise overhead | 35 | The header has the echo |
