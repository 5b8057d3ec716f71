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
