# Review of the last test changes before 0.4.0

The reviewer wrote none of the changes in the first two tables. A change is accepted if its replacement is as strict.

## Up to 26a8335a

| Test | Verdict | Reason |
| --- | --- | --- |
| `bad_update_is_traced_muted_and_corrected` | Accepted, and stricter | Every assertion and limit is the same. The test is of finding the busiest owner, which its single writer was not. A writer's panic now fails the test, and no aborted request can follow the delete |
| K781 | Accepted | The shares have the same bounds on at least 500 requests. The former count also required a rate of requests, by accident: that of the test's own clients |
| K510, K842 and `restart_with_pause`: `list_thread_names` | Accepted | They select the same threads, and still fail if the one that they need is absent |
| `buffered_set_matches_a_plain_set` | Accepted | The model was wrong: `move_row` reports whether the source was present. The contents are compared as before |
| K842, which waits until the thread sleeps | Accepted | The thread is still stopped before every write that the test concerns. It fails by a timeout if the thread never sleeps |
| K260, the starved hub's CPU time | Accepted, with a gap | No limit has changed, and the mean CPU time of the slowest victim is at most the intended one. But all victims run for the largest deficit, so on a busy machine the others are starved less than before |
| `one_of_two_linked_copies_exits`, K861 | **Weaker, and recorded as an open bug** | The 72 runs are the same, but the limit that must hold has risen from 19 to 120 s. The expected failure keeps the 19 s only for the day of a fix: until then, a regression of all 72 runs to 119 s passes both tests. It also passes if both copies exit. Its 2 failing runs depend on the simulator's timing, so an unrelated change can make it fail by passing. No document promises 19 s |
| The unit tests of `topology/release.rs` | Accepted, with [the known gap](review-speed-work.md#from-bb6c684e-to-a2b7f369-and-the-compact-form) | The assertions are the same. Their fixture's neighbor is now starting, since the link to a ready one closes at once by design, which a new test asserts. No test covers a storm |
| `FaultyOwner`, which splits a compact item | Accepted | It replaces a panic of the injector. The target, the invalid content and the order are the same, and no transaction is dropped. The datagram can exceed its limit, as it already could with a whole transaction |

## The files that have lost most lines since 989613b5

| File | Verdict | Reason |
| --- | --- | --- |
| `tests/faults/cases.toml` | Accepted | Its 515 cases were compared by a script with today's 587 `# case:` lines. 496 remain, and none is weaker: 39 open ones are now `fixed`, and 7 more must fail. Of the other 19, 13 tested the deleted rollback. The last 6 have verdicts in [api](api.md), [heartbeats](heartbeats.md), [ci-robustness](ci-robustness.md) and [review-0.4.0](review-0.4.0.md), where one of K24 is recorded as weaker |
| `library_checker.rs` | Accepted | It is now `zroute-table-checker`. After `rustfmt`, the only new lines use `is_multiple_of` |
| `known_support.py`, `storage_support.py`, `history_clients.py` | Accepted | Each function is now in `support/` under the same name. Their three readers of the table, which asserted nothing, are one `Table`, which also raises if it cannot open |
| `rollback_support.py`, `rollback_undoes_acknowledged_stop.py` | Accepted | The feature is deleted, as [review-0.4.0](review-0.4.0.md) says. No case tests its replacement, the return to 0.3.0 from backups |
| `recovery_tests.rs`, `successors_tests.rs`, `migration_tests.rs` | Reviewed earlier | In [review-0.4.0](review-0.4.0.md); the last under its tests' names |

## The reviewer's own changes, which still need a second reader

[The check of 0.4.0](../measurements/checks-0.4.0.md) showed these wrong verdicts of the audit. No limit, load or seed has changed.

| Rule | Change | Reason |
| --- | --- | --- |
| P1, an owner's listing after its start | It is repeated for up to 2 s while `Zroute-Missing-Owners` names the owner. Any other listing is judged as before | The audit ignored that header, and took a listing that may have said it was incomplete for 2,922 lost rows |
| No flaps | A server may lose its routes after 4 s in which an outage within its region coincides with a cut of that region | It then has no path. An outage alone is still no excuse |
| Availability | A write that waits for a stalled disk may get 503 when its agent is stopped | It could already end without a reply |
| `may_be_lost_at` | Its results are cached | The same verdicts. One check took over 9 minutes, and now 9 s |
