# Changed tests: copies and the original disk

| Test | Before | After | Reason |
| --- | --- | --- | --- |
| `running_instances_stay_routed_through_a_start_without_a_table_in_a_minority` | The rows stay routed among 2 of 5 members | `..._in_a_bare_majority` asserts that among 3 of 5, every 10 ms. `rows_of_a_start_without_a_table_in_a_minority_are_routed_once_a_majority_has_answered` asserts conflicts among 2 of 5, and their end | That start has the inputs of a snapshot's, which routed a stopped instance (K13) |
| The simulator's checker of conflicts | A start on its own disk in a minority may have unverified rows, unless it has regional witnesses | Also with them | The same. The other checkers still exempt no such start |
| `several_namesakes_keep_original_unrouted.py` | `open` | `fixed` | K11 |
| `snapshot_in_minority_routes_stopped_instance.py` | `open` | `fixed` | K13 |
| `copy_that_has_written_across_a_cut_changes_no_route_at_the_heal` | The copy writes at the heal | 5 s before it. The expected failure with several copies still writes at the heal | The rule that made it pass kept a rebooted server's routes on a suspended observer (K11) |

## Two fault scripts

| Script | Change | Reason |
| --- | --- | --- |
| `restart_with_saved_death_gives_fresh_empty_answer.py` | Its setup checks the outdated record's arrival by the owner's link count, on the observer too, instead of by a stale answer of the seed. The verdict is the same | That record now counts as a copy's, so it masks nobody within the pause |
| `removed_server_leaves_empty_clusters.py` | It ignores the field `history` of an explanation | The field is new, and lists past changes on purpose |
