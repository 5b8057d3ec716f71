# Review of the tests changed from 2f34aeb3 to bb6c684e

The reviewer wrote none of these changes. The review covers the whole diff, also the test modules inside source files, the checkers and `.ci/`.
A change is accepted if a redesign has changed the test's outcome or forbidden its setup, and the replacement is as strict.

## Weaker, and made strict again

| Test | Finding | Now |
| --- | --- | --- |
| `largest_transactions_of_two_owners_are_received_within_the_memory_bound` | The three counters are a valid replacement for `merged_pages == 0`. The three attempts were a rerun until it passes: a fault in half of the runs would have failed one test in eight. The failure behind them was never explained | One attempt, with the three counters. It passed 12 of 12 runs at a load of about 100 on 32 cores |
| P2, a deleted row that returns | The exemption needed no withdrawal. Beside any clone, every row that a client had stopped and deleted could return as a conflict | It needs a withdrawal of that key on some node |
| `has_lost_stop` | Only the check of row contents needed a withdrawal. The check of conflicts exempted any stopped row with an earlier, concurrent, lost stop | Without a restore, the wider rule needs a withdrawal of that key |

## Weaker, and left so

| Test | Finding |
| --- | --- |
| [The lab's load](lab-load.md), P6 | The change of the load is right, since a new address made each write a stop. But a single route to a stopped row is now noticed for a quarter of the rows, or after a listing. Marking all rows would change the weight with each state, so that no write would change a state alone. The simulator checks every row |
| The lab's final comparison | It cannot notice the loss of a stop together with the following start, since the content is equal. The hash between nodes still includes versions. A comparison with the acknowledged version would close that |
| K433, both cases | They are expected failures, and a fix must pass the stronger triggers, so neither is weaker. But no case keeps the former ones: 1% loss with a refusing backup still fails in most runs, and an outage of 3 s passes by only 0.1 s. `--first-syn` pins what was fixed |

## Accepted

| Test | Reason |
| --- | --- |
| `nodes_pass_on_the_pages_of_a_large_owner_while_they_load_it` | Checkpoints of large transactions forbid the former setup. The cap only makes the requests overlap the load; without relaying, the counter stays 0 |
| `missed_rows_cross_into_a_region_about_once_after_a_ten_minute_cut` | Columns shrank the denominator. The factor of 1.5 now applies to the rows without overhead on either side. The bound on datagrams was fitted to the result, but its 70 kB of slack hide no second copy of the rows. The bound of 30 bytes for a row is now over three times the measured value |
| Unverified rows of a restored run | It is limited to the restore whose period contains the start, and still needs a distrusted disk and a member out of reach |
| The other exemptions in [bugs.md](bugs.md), and the audit's `may_be_lost` | Narrower |
| `revert_crosses_no_damaged_…`, `revert_by_actor_ignores_only_…` | Same assertions. The former setup now has no gap, which the tests `start_derives_…` assert |
| `starved_hubs_delay_no_change_between_other_servers`, `transaction_in_parts_leaves_its_region_…` | Same scenarios. The first has a quarter of its limit, and both former expected failures must pass |
| `the_timeout_grows_after_a_late_datagram_…` | Deleted with its type |
| `stalled_uploads_have_a_bounded_budget_…` | It waits for the order that its assertions assume |
| The two tests in [apply.md](apply.md) | Same assertions. The first still asserts that the record has a template |
| `link/{backlog,standby_tests,tests}.rs`, `stops/tests.rs`, `replicas/`, `checkpoint.rs`, `record_pacing.rs`, `change_history/tests.rs`, the table's `hosts.rs` | New arguments or names, with the same values |
| `flood/recent.rs` (unlisted) | 20,000 items instead of 5,000, since the ring holds 16,384 |
| `link/sender_tests.rs`, `bad_input/`, `wire-4.txt`, the simulator's faulty owner (unlisted) | They decode and generate compact items too. Wire format 4 is unreleased |
| The logs of the simulator and of `bad_input/fixture.rs` (unlisted) | An append no longer discards a staged compaction, as in the agent |
| K781 (unlisted) | Its former case is unchanged |
| `.ci/run`, `.ci/audit`, `.ci/fuzz` | The same tests, seeds, required verdicts and durations in other lanes |
| `largest_owner_is_served_merged_and_recovered_…` | Same assertions. The former setup remains as a further step |
| K30, and K144 `--large` | The first restores its trigger with 675 random bytes. The second sends the same request |
| The identity soak: `may_show_state` | It affects only the new rows. Their weights are compared with no write, so a lost change of a weight alone goes unnoticed there |
| The identity soak: a leave | The rule was wrong. A swap never deletes a row, and the random deletes skip both, so the exemption covers no swap |
| `stop_arrives_in_time_although_all_uplinks_and_standby_links_…` | Same scenario and limit, and it must pass |
| `overrun_lasts_longer_while_the_node_is_late` | The rule has changed. Its replacement asserts exact times too |
| `deferred_tries.rs`, `threads.rs` (unlisted) | More rows, and more assertions. The test of parallel validation no longer defers its tries; two others reopen such a table |

## Triggers that depend on sizes

The compact form disarmed K30, so the other filters on packet sizes and rates in `tests/faults` were read. Each holds up a bulk write of random bytes, which no encoding shrinks.
The simulator's tests of overloaded links and processors assert their overload. In all four fleets of `starved_hubs_delay_no_change_between_other_servers` the hubs still report an overrun, which that test does not assert.

## The damping of link records

**Fixed.** `Timers::charge_run` had no bound on its debt, and two paths run a charged task without its timer. Each removal updates the graph and the liveness at once,
so 200 removals among 3,000 members postponed the next pass over the members by 35 s, in which a dead server stayed routed. On the small side of a partition, a graph has few links, and its updates
could charge the liveness twice as fast as that debt drains. The delay is now one interval at most. Both paths were found by reading; only the unit test of the timer reproduces the delay.

Reading found no link that never closes, or that closes while a record lists it. The failures of `hosts_that_lose_only_their_own_region_stay_routed_through_few_links`, with surplus links 6 s after the heal, were not traced.
These limits remain, and none was reproduced:

- A node with `n` links asks each for overdue heartbeats once in up to `(n - 1) / 2` rounds. From 29 links on that exceeds the 6.9 s of a death, so during an overload a hub can count a member as dead that only one neighbor hears.
  With 115 links, the rotation starts at 18 late heartbeats.
- In a storm, a record lists a silent link to a live neighbor for up to 5 ms × the number of members, or twice that while the storm lasts. Routed messages can take that link meanwhile.
- A death, a removal or a new member reaches the stored contacts up to 2 ms × the number of members late.
- The liveness interval adds to the 14 s in which a hung agent's table becomes stale after a death. It exceeds the remaining second from 16,667 members on.

## From bb6c684e to a2b7f369, and the compact form

A second reviewer, who also wrote none of these changes, read the diff and ran nothing. No fault test has changed its limits, timing, workload or seed.
The verdicts above cover every other row of [failover.md](failover.md), [apply.md](apply.md), [bulk.md](bulk.md) and [control-plane-damping.md](control-plane-damping.md).

| Test | Verdict | Reason |
| --- | --- | --- |
| The two earlier unit tests of `topology/release.rs` | Accepted, with a gap | The redesign closes a link to a ready neighbor at once, which forbids their setup. Their assertions are the same, and the new test asserts that close. But they now reach the wait only through a starting neighbor |
| `hosts_that_lose_only_their_own_region_stay_routed_through_few_links` | Unchanged | The system was changed for its failure |
| `starved_hubs_delay_changes_despite_backlog_reports.py --bulk` | Stricter | It must pass, with the same script and limit |
| `flood/{tests,delta_tests}.rs`, `link/batch_tests.rs` (unlisted) | Accepted | A constructor, and a selection of targets before each transaction. The values and assertions are the same |
| `wire-4.txt` | Accepted, with a gap | The two hellos and the fetch replies have changed with their unreleased formats, and `VerbatimNack` and a compact item are new. No record is gone, and no golden file of the log has changed |
| The test of the replay ring in `flood/recent.rs` | Accepted | 5,000 items no longer overflow the ring. With 20,000 it still asserts the exact items that remain |
| `expand_pack` and the hello of `bad_input/fixture.rs` | Accepted | Without the expansion, an assertion that an item was not forwarded could not fail. A transaction that it cannot restore panics, so none is overlooked. Its neighbors ask for whole rows; `flood/delta_tests.rs` covers deltas, also an invalid one |
| `decode_items` of `link/sender_tests.rs` | Accepted | It skips deltas, which `batch_tests.rs` relies on. Whole transactions are compared as before |
| `bad_input/{sequences,generator}.rs` | Accepted | Every former kind of step and datagram remains, beside damaged compact items and `VerbatimNack` |
| `FaultyOwner` | Accepted | It selects the same transaction and sends the same invalid content, with a matching checksum. Without the change its compact items would stay valid. It panics if the replacement does not fit |

The gaps:

- No unit test fails if `has_prompt_withdrawals` ignores a storm of records, the node's own phase or a provisional record. The storm is a case for which the wait exists. The two earlier tests should also run with a ready neighbor during a storm.
- The golden compact item has only whole rows, and the tests of deltas are round trips. So a change of a delta's encoding in both the writer and the reader fails no test. A record with each `Omission` would pin it.

a2b7f369 outdates two findings on the damping above. Outside a storm, a link between ready nodes now closes while records list it. The liveness interval is at most 500 ms, so it no longer exceeds the remaining second.
