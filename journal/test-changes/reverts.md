# Tests changed for restored memory

| Test | Change | Reason |
| --- | --- | --- |
| `reverts::stop_under_the_version_of_an_abandoned_start_takes_effect` | The row that only the abandoned run has started is routed instead of a conflict | No write disagrees with it. An ordinary fork has the same outcome. The stop is still required |
| `seeds::drain_just_after_a_revert_*`, `seeds::reverted_hosts_give_no_wrong_answer_*` | Deleted | They were expected failures by seed. `reverts.rs` has scripted tests of the drain. [The journal](../design/restored-memory.md) has the other two seeds |
| Checkers, after a reported restore | No collision period begins, so none of its exemptions applies | Stricter. Only a boot between the snapshot and its restore stays exempt from the order of boots |
| `may_have_collided` | It ignores writes that are still pending | Seeds 7002991 and 7048679: a pending repeat of a revision ended the exemption before the owner had planned it. Once acknowledged, it is checked as before |
| `has_lost_stop` | After a restore, it also counts a concurrent stop of the other run that was submitted earlier | Seeds 7020270, and 9102746 and 9102886 with both extra faults: the owner stops a row that a peer has withdrawn for such a stop. A stop beats a concurrent `running` |
| Checker of stops | With a running copy, an acknowledged repeat does not count as a seen stop | It takes no version, and the original cannot know of the copy. Before, the collision period exempted all writes |
| The view's digest | It is read at each required scan | Stricter. A dropped sibling changes no row, so the digest was outdated, as in 7023535 |

## Review of the three looser rules

Each was needed, and each exempted more than its reason covers.

| Rule | Excess | Now |
| --- | --- | --- |
| `may_have_collided` | A revision with only pending writes was exempt after any collision period, whenever it was written | One of its writes must have collided |
| `has_lost_stop` | It counted the revision itself, and any stop that is not certainly earlier, also from before the snapshot | Only a stop after a restored snapshot, by the other host or the abandoned run |
| Checker of stops | It skipped all repeats and all deletes, also on a copy that knows of its restore | Only deletes, on the original or without the counter |

## Later changes

| Test | Change | Reason |
| --- | --- | --- |
| The simulator's view | A table with a conflict is read at each required scan | Stricter. A delete can raise a conflict's listed version without a change of the table (9201534). `delete_by_a_copy_raises_the_version_*` fails without it |
| Checker of answers | For 3.5 s after a restore to an earlier boot, a complete table may lack that owner | Looser. [No node can know yet](../design/restored-memory.md#what-the-inputs-cannot-decide). The limit is 1.5 s to notice the lost links and the 2 s of P3. An expected failure keeps the strict assertion |
| Checker of conflicts | The unverified rows of a start without a table include the writes of another host of that name | Looser. That start cannot verify them either (9303935). All other conditions stay |
| `write_after_a_revert_is_not_superseded_*` | The abandoned run starts and deletes the row whose version is reused | It passed without its fix, since the abandoned stop stayed in the digest. It fails now |
| `delete_after_a_revert_unroutes_*` | It has two distant hosts, and asserts that the peer lacks the reused version | It never checked that state. It still passes without the rule, which the unit test `delete_after_a_revert_makes_a_conflict_*` guards |
| `delete_after_a_revert_unroutes_*` | Deleted | It could not fail for its cause: the peer fetches the delete before the owner merges. The unit test above guards the rule |
| `delete_after_two_reverts_unroutes_*` | No longer an expected failure. It shares its scenario with a new test | K706 is fixed. The assertions are unchanged |
| `copy_of_a_memory_that_nobody_dials_*` | No longer an expected failure | K707 is fixed. The scenario is unchanged |
