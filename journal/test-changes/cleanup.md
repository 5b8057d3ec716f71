# Test changes for the deletions and the transport fixes of 0.4.0

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| The unit tests of `log/downgrade.rs`; `gap_from_a_rollback_outlasts_restarts_without_the_log_of_that_release` (K324, an expected failure) | Conversion of a log for 0.1.0 and 0.2.0 | Deleted | The rollback is deleted |
| `every_tuning_field_is_parsed`, `tuning_error_names_the_invalid_text` | Use `flush`, `redundancy` and `topology=regional` | Use `topology=uniform`, and `topology=ring` as the invalid value | Those modes are deleted |
