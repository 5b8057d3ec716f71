# Three edge cases of the library

Found by a model that tested the library on real agents.

Each showed through `libzroute`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A keyed pick panicked in an exit handler | The thread's buffer was already destroyed | A temporary buffer, also for `Reader::lookup` | `keyed_pick_panics_in_exit_handler.py` |
| A keyed pick allocated after each large lookup | The lookup freed the whole buffer | It shrinks only the parts that grow with the limit | `keyed_pick_allocates_after_large_lookup.py` |
| A limit of 0 gave `ZROUTE_NO_ROUTE` for a running app | The status came from the empty list | One instance is read for the status | `lookup_with_limit_zero_reports_no_route.py` |

A pick in such an exit handler allocates.
