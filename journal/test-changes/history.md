# Test changes for the history, reverts and cursors

| Test | Change | Reason |
| --- | --- | --- |
| `invalid_writes::every_operation_refuses_an_undeclared_query_parameter` | The expected message ends with `accepts force` instead of `accepts none` | Writes of rows have that parameter |
| `watch::filtered_watch_sees_exactly_its_apps_changes` | It matches the three earlier fields of `synced` instead of comparing the whole line | The line has a random `cursor` |
| `history::replica_marks_what_it_has_missed_or_overwritten` | It writes until the first entry is overwritten, instead of expecting that of one large write | One second's changes fill the ring buffer at most once, so they need not overwrite its newest block |
