# Test changes for the remaining lost writes and wrong answers

| Test | Change | Reason |
| --- | --- | --- |
| `revert_crosses_no_damaged_lost_or_recovered_part_of_the_history`, `revert_by_actor_ignores_only_a_gap_*` | They compact the log before they damage the history. The assertions are the same | A start now derives a damaged or deleted end of the history from the log, so the earlier setup leaves no gap (K842) |
| `restarted_node_lists_the_rows_of_a_dead_owner` | Three further assertions | Unconfirmed rows count in no answer (K843) |
