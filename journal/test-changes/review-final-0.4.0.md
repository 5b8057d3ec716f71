# Review of the last test changes before 0.4.0

The reviewer wrote none of the changes in the first two tables. A [second reviewer](#the-second-review) read that reviewer's own changes, and the later ones.
A change is accepted if its replacement is as strict.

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

## The first reviewer's own changes

[The check of 0.4.0](../measurements/checks-0.4.0.md) showed these wrong verdicts of the audit. No limit, load or seed has changed.

| Rule | Change | Reason |
| --- | --- | --- |
| P1, an owner's listing after its start | It is repeated for up to 2 s while `Zroute-Missing-Owners` names the owner. Any other listing is judged as before | The audit ignored that header, and took a listing that may have said it was incomplete for 2,922 lost rows |
| No flaps | A server may lose its routes after 4 s in which an outage within its region coincides with a cut of that region | It then has no path. An outage alone is still no excuse |
| Availability | A write that waits for a stalled disk may get 503 when its agent is stopped | It could already end without a reply |
| `may_be_lost_at` | Its results are cached | The same verdicts. One check took over 9 minutes, and now 9 s |

## The second review

It is of 82c5eb36, by reading alone. The second reviewer wrote none of the code or the tests. **Two changes are weaker: K260, and the identity check's rule for conflicts.**

| Change | Verdict | Reason |
| --- | --- | --- |
| Audit: the repeated listing | Accepted, with a gap | The API documents the header, which for this filter can name only the owner. After 2 s the last listing is judged, and the required writes still date from the first attempt. But a repetition is not recorded, so an owner can be hidden from itself for 2 s after each start without a finding. That also applies to its last listing. No run has shown that the header was set in the original failure |
| Audit: no flaps | Accepted | The overlap itself must exceed the 4 s of a silence, and a unit test has both outcomes. A cut in one direction counts too, which is right: within the region it ends every path, and outside it a cut was already an excuse. A table that turns stale is not excused |
| Audit: 503 on a stalled disk | Accepted | It has the same condition as a missing reply. The API says that such a write may take effect, and the audit treats it so |
| Audit: the cache | Accepted | The result depends only on the write, the loss and the time. An owner and a stamp identify one write |
| [`reboot_lists_lost_write_instead_of_newer_write.py`](identity-fixes.md) | Accepted, and stricter | Only its marker has changed. |
| The property tests of `replica_tests.rs` | Accepted, with a gap | Their assertions are the same. Two hosts can still share the live boot, but no longer an ended one |
| "Conflicts have a cause" | **Weaker, and follows a documented change** | The guarantees now allow a conflict if the server reboots again before the histories meet. The rule also allows one if the histories met first, which the guarantees do not. Only `siblings_of_ended_boots_*` and K860's script cover that. P1, stops and reboots are checked as before, and a row with a write of the live boot must still be routed |
| `one_of_two_linked_copies_exits*` | Accepted, and stricter | The same 72 runs must pass in 19 s again, with exactly one exit each. That ends the weakness in the first table |
| [A purge that ends a verification](purge-ends-a-verification.md) | Accepted | It starts the same 10 s as a write, and only at a purge. Its condition is slightly wider than its reason: any conflict of the host's own counts, also if the purge does not end it. A lasting difference fails as before |
| [K260, again](slow-machines.md) | **Weaker, and recorded as an open bug** | The load, the 2 s of P3 and the conditions for other servers are the same. But the test was not wrong: the system missed its condition, and was not fixed. The case of K92 is an expected failure that may also pass, so no test now fails if a starved hub's table turns stale more often. The known issues list that |
| `captured_changes_count_toward_the_bound_of_the_replaced_rows` | Accepted, with a gap | The design has removed its parameter. Its two replacements test both sides of the new bound, to 1 MiB instead of 1.5 kB. Neither reaches `MIN_PRESERVED_BYTES`, and no unit test covers the calls of `report_staged_bytes`. The test of the memory bound is unchanged |

### Product changes that were read

No lost write and no wrong answer was found.

| Change | What was traced |
| --- | --- |
| 96ae78d1, the bound of replaced rows | A view that exceeds it breaks its listing, and never shows other rows. The subtraction of unexpanded bytes cannot underflow. `apply_pages` has the former filter |
| aa3f6565, differences | Gaps on either side, a key that is deleted and written again, a receiver that has advanced meanwhile, forgotten deletes and replacements. A receiver or a checkpoint that lacks an omitted dot refuses the difference. Recoveries and repairs get none |
| 9f36772e, their cache | A hit needs the same owner, dots and digest, and the same missing dots. A request that continues a transfer gets none |
| `writer/bursts.rs` | It selects only the class of a transaction that is already logged. The limits of 8 KiB and of the live rate still apply |
