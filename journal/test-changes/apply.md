# Tests changed with [the path of a received change](../design/apply.md)

No assertion has changed.

| Test | Change | Reason |
| --- | --- | --- |
| `read_keeps_the_template_of_a_replaced_record_until_it_is_overtaken` | Its setup moves the app's first rows away, instead of writing all rows twice | A rewrite with the same text no longer gains a template |
| `buffered_set_matches_a_plain_set` | The same 3,072 operations run with leaves of 8 rows and buffers of 16 to 64 | They then reach splits and joins |
