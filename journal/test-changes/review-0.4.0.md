# Review of the changed tests of 0.4.0

This is a model's review, by an agent that wrote none of the changes. It covers the commits from 989613b5 to 8c358148.

It compared each Rust test function and constant with its predecessor, each Python script as a syntax tree without imports, all fault cases, the
CI scripts and the diffs of the simulator's checkers. It read the Rust tests and did not run them. It did not read the simulator's new causal
model (`history/`), on which the checkers depend.

## Weaker replacements

| Test | What is no longer checked | Verdict |
| --- | --- | --- |
| `recovery_drops_rows_after_many_deletes.py --lagging`, `handover_of_many_deletes_puts_no_row_in_doubt` | A late holder's row is routed after 33,000 unrelated deletes. The limit is now 64 | **The product promises less.** It follows from the design, and the guarantees state it. The row is kept |
| `concurrent_histories`, `verdicts_after_an_old_disk_undo_no_lost_write`, `handover_keeps_the_running_rows_*` | A later `running` is routed after a concurrent stop | Justified: no clock orders them. The tests require exact sets of conflicts, and that one write ends them |
| `inferred_deletes`, `isolated_owners`, `disks`, `paused_peer_restores_rows_removed_after_reboot.py` | A deleted or removed row is absent. It may be listed as a conflict | Justified. The routes are checked as before |
| `data/recovery_tests.rs` | A client's write wins over every verdict. `replica_tests.rs` exempts a key with a later verdict after a fork, and has 3 keys instead of 4 | An accepted deviation from the design. A deleted row can be listed again, and is not routed |
| `start_on_a_slow_link_*`, `single_row_and_stop_overtake_a_large_merge_on_a_slow_link` | A start without a table has a fresh route to a small owner while it loads a large one. It may now be stale | **The product promises less** during such a start, so that ready means complete. The tests were replaced after they failed on that change. The changelog states it |
| `stops_beyond_the_link_capacity_*`, `propagation_load.py` (K260), `zroute-sim overload` | An overloaded or starved observer masks no healthy owner | Justified: the alternative is a fresh route to a stopped instance. The Python script excuses every mask on such an observer, since a watch gives no reason |
| The simulator's checker of healthy routes | No mask within 20 s of a fault, if the observer says that it lacks a stop | The reason is true, but the exemption is **wider than needed.** Any stop in the owner's whole history satisfies it, so it trusts the product's own flag. It could require a stop that the observer does not show. [Corrected](sweep.md) |
| `one_of_two_copies_of_a_memory_exits_*`, new in this release | Both rows are `stopped`, and listed on every node. They may be conflicts, and only one node's listing is read | Acceptable: the routes are checked everywhere. The guarantees said `stopped`, and are corrected |
| `shared_roster_costs_one_byte_for_each_member` | 1.1 bytes for each member; now 2.2 | Justified: the cost of the stop tag, with the same margin |
| `malformed_oversized_*`, `check_output` | Trailing bytes are rejected; a relayed part in a pack is validated | Justified: the wire format is extensible, and relays pack parts |
| `released_table_is_resumed_whole_*` | The migrated delete bound and liveness | **Not necessary,** since `MemberView` has the liveness. The kills at each store and the second table are stricter. [Corrected](sweep.md) |
| `outdated_removal_reverts_drain_of_restored_server.py` | The cut-off peers held the same drain state as all others, and the expected state was also that of a new server | **Not necessary, and corrected.** The server is drained again after its return, and the original assertions are back. It also checks the routes, and has the case `--undrained`. Both held in four of four runs |
| `only_member_never_ready_after_reboot.py` | The only server is fresh after a reboot although `join` names an address that never answered | Justified: that is K14's input. The changelog states it |
| `dead_seed_does_not_delay_a_new_server` | 0.2 s with a dead seed; now 1.2 s | Justified: the wait is the fix of K272. The old limit stays for live seeds |
| `failed_write_in_a_closed_gap_is_reverted_whole` | A failed write is reverted | Justified: the guarantees let it take effect. The outcome is still exact |
| The rollback's tests, `upgrade_on_full_tmpfs_fails_running_proxy.py --start`, the tuning modes | Features that are deleted | Justified. The changelog lists each |
| The simulator's checkers | The exemptions of [sim.md](sim.md). Besides, P6 for boots stays off for the rest of a run once a revert has opened a collision | Justified by the design and the new faults. The last has no entry, and could end at convergence. [Corrected](sweep.md) |

## As strict or stricter

The reasons of all other rows of these files are true, and their replacements are as strict: [api](api.md), [ci](ci.md), [cleanup](cleanup.md), [heartbeats](heartbeats.md),
[identity-agent](identity-agent.md), [identity-fault-scripts](identity-fault-scripts.md), [identity-protocol](identity-protocol.md), [propagation](propagation.md), [sim](sim.md), [starts](starts.md).
The merged Python helpers keep every timeout. No case that was `fixed` in 0.3.0 has become open. The audit's rule for holders is stricter.
The query for an unknown writer had lost its unit test with `successors_tests.rs`, and has one again.

## Changes without an entry

| Test | Change | Verdict |
| --- | --- | --- |
| `an_unpublished_table_gives_servfail_*` | The SERVFAIL count is 6 instead of 5 | Right: the test sends one more query that gets SERVFAIL |
| `.ci/faults shared` | 2.5 cases for each core instead of 0.5, beside other steps, on a build without fat LTO | The load has changed, although no limit has. It is harder for deadlines. A case that only watches for a wrong answer during a fixed time can miss one more easily |
| The unit tests of `gaps.rs`, `stamp.rs`, `purged_changes.rs`, `data/removal.rs` and `version_set.rs` | Deleted with their code | Justified. `DotSet` has the model test of `VersionSet` |
| `stop_that_includes_a_stopped_row_*`, `late_refusal_during_a_sliced_merge_*`, `repeated_snapshot_queries_*`, `only_a_valid_snapshot_*`, `large_reply_to_a_digest_*` | The setup uses writers instead of epochs | The assertions are the same |
| `lifecycle/tests.rs`, `topology/tests.rs`, `detector/heartbeats/tests.rs` | The setups have the new fields, and remote heartbeats arrive in a packet | The assertions are the same |
| `first_snapshot_is_stored_in_slices_*` | One dot is seen during the merge, instead of none | Right: it is the writer's record |
| `bad_input/generator.rs` | It draws other values, so the saved regression seeds give other inputs | Unavoidable |

## Second review

By another model, which wrote none of these. It read them, and ran neither Python script.

| Change | Verdict |
| --- | --- |
| K493's script, 1e48e751 | Stricter than in 0.3.0. The cut-off peers hold the outdated state, the old assertions remain, and no fresh route may differ. With `--undrained` the expected drain state is also that of a new server, and stale answers pass, so that case alone proves no recovery. The default case does |
| a8978f9e, K102 behind a policer | Right. It changes only the mark, from `fixed` to `open`, and keeps the 5 s. The known issues state the violation |

### The causal oracle

`history/` and its checkers were compared with the properties of the exhaustive model of [writer ids](../design/identity.md). No check was found that cannot fail, and
`planted_forks.rs` fails those of forks. Without a fork the oracle is exact. Its two bounds are sound, and each is used in the right direction. It is weaker than the model here:

| Property of the model | The simulator | Verdict |
| --- | --- | --- |
| No lost write, undone stop or version regression, also after a revert | P1's check of the table, P2, P3 and P6 are off for that name until the fleet converges, which a random scenario does only at its end. Then each row must reflect its last write, unless the host has lost its table since the snapshot | **Too wide.** It also exempts keys that neither side of the revert has written. A sweep therefore says little about the routes to a reverted owner before the end |
| A removal hides nothing that a running process shows, and a new store shows nothing that its source hides | `may_be_hidden` lets any row from before a removal vanish once the name has any fork. Nothing requires a hidden row to stay hidden | **Too wide:** an old backup hides nothing. Only scripted tests check both directions |
| A sequential write is no conflict | `may_conflict` accepts any row from before a removal after a fork, although only a removal that names no version causes that | Too wide, but it can hide only an unrouted row, and the next write must end it |
| No route of another boot | Off for good once a name has a clone, since two hosts' boots have no order. The checker of healthy routes still requires it from 20 s after the exit | Acceptable |
| No route that a known replacement omits | An observer learns of a delete only when its row vanishes. The writing host knows it from the acknowledgment, and P8 compares the others with that host | Acceptable: it is checked late |
| The join laws, and bounded metadata | Not checked | `replica_tests.rs` has random merges |

The checker of answers judges only rows that the observer holds. P3 and the checker of healthy routes cover missing ones, within their exemptions.
`check_departure` was stricter than its comment said: convergence erased the outages that should exempt a failed holder. That found [K710](../bugs/identity/k710-one-holder-after-a-fence.md).

## From cf1d9e40 to e89cbb2e

This is a model's review too, by an agent that wrote none of these changes. It read the changed tests, fault scripts and checkers as diffs, beside the entries of this directory.
It did not read the new tests, the lab's workload or the golden files, and ran no audit.

### The product promises less

| Change | Tests | Stated in |
| --- | --- | --- |
| Rows from before a disk loss wait for every member | `quorum.rs`, `lost_stops.rs`, `unfinished_loads.rs`, and two scripts that now write the row first. Each requires the new outcome exactly | The guarantees and the changelog |
| A start in a minority is fresh beside one ready neighbor | `assert_start_waits` became `assert_only_new_rows_are_routed`. It samples more often, but only the owner's table. The identity check now covers the peers' | The runbook and the changelog |
| So a snapshot of a disk in a minority routes a stopped instance, where 0.3.0 stays stale | None covered it. `snapshot_in_minority_routes_stopped_instance.py` is new | [Fixed since](../design/unverified-rows.md#the-original-disk) |
| Leases and checks of unverified rows did not run | `verdicts_after_an_old_disk_undo_no_lost_write` got a setup without such rows | **Only the journal.** It was [K801](../bugs/leases/k801-unverified-rows-are-not-monitored.md). The test has its earlier setup again |
| A clock that is behind defeats the verification | None covered it | **Only the journal,** while the guarantees denied it. It is [K800](../bugs/recovery/k800-threshold-below-lost-versions.md) |
| A late removal hides recovered rows | The checker of durability | The runbook. The changelog's row on removals does not name this case |
| Ordinary changes can mask an owner that has lost its table, and a new address is a stop | The checker of healthy routes, and the simulator's rows | The guarantees. The changelog has the second |
| A write that waits for a stalled disk gets 507 | `--own-write` accepted any status, also 200. It now requires 507 | The changelog and the API |
| A watch on a Unix socket counts from a header | The script bounds the header on both sides, and fails without it | The API |

### Other tests

| Change | Verdict |
| --- | --- |
| `replica_tests.rs` | Stricter: a verdict from another table no longer excuses a conflict. The rest of K603 is an expected failure |
| `verdict_beside_lost_deletes_unroutes_healthy_row.py`, `restart_after_unsaved_verdicts_drops_no_lost_row` | As strict. They need a routed row, which only a snapshot now has |
| The three scripts and two tests whose start is interrupted earlier | As strict. The scripts and `flood_record_of_unfinished_start` still assert that the start is unfinished |
| `owner_without_a_quorum_is_unrouted_until_it_is_ready`, deleted | Right. Its scenario has the opposite, documented outcome, and is kept |
| `stop_under_the_version_of_an_abandoned_start_takes_effect` | Right. It still lists every row exactly |
| The two tests of K604 by seed, deleted | Weaker. Seed 5001013 is still open, and no test shows that revert to an earlier boot. The known issues mark K604 as untested |
| Marks from `open` to `fixed` or `open-strict`; new fields in fixtures; `accepts force` | Stricter, or equal |

### Checkers

| Exemption | Verdict |
| --- | --- |
| Simulator: masks for stops, and boots after a revert | Stricter |
| Simulator: a repeat after a reboot in transit, a resumed table's held row, undiscoverable hosts, pending writes in a collision | Acceptable. Each is bounded by a time or by a state that the documents name |
| Simulator: `check_departure` | Acceptable. It is K27, with all peers of that moment |
| Simulator: `may_be_unverified` | **Wider than the documents.** One disk fault or minority start at any earlier time counts as a reason, and an own disk may wait for every member instead of a quorum. It can hide only an unrouted row, and only while a member is missing |
| Simulator: `may_be_hidden`, now also for shown revisions | **Too wide,** as above: any fork after a removal suffices |
| Simulator: a repeat beside a running copy is no seen stop | The product can lose that acknowledged stop. Only K604's "a write just after the revert" comes near it. It applies for the rest of the run |
| Audit: the excuses that were removed or narrowed | Stricter |
| Audit: `may_be_lost` | **Wider than the documents.** While a holder is out of reach, a route to an older row is still only a limit, although that row must now be unrouted. The identity check requires that |
| Audit: `list_unverified_periods` | **Wider:** an own disk may wait for a majority, where one ready neighbor is a quorum. For probes the excuse lasts until the next write, not until the period's end |
| Audit: `may_conflict`, shorter metadata, a node's own long silence | Acceptable. The first two are documented, and the third needs an impaired owner |

The wide ones were not narrowed, since that needs sweeps and audits to rule out false reports.

## From e89cbb2e to eaf27b05

This is a model's review, by an agent that wrote none of these changes. It read the diffs of the changed tests and checkers beside their entries, and ran none of them except the identity check.
It did not see the audit's two recordings, and did not read the golden file or the new tests of the checkpoint, the history and the policies.

| Change | Verdict |
| --- | --- |
| [checkpoint](checkpoint.md): marks, the test for a joined clone, and three setups that delete checkpoints | Right. Each setup needs a node without a copy, and the assertions are the same |
| The same: `DeleteTable`, and the repetition with deleted tables | The old scenarios are kept. **Gap:** no scripted scenario is repeated with a deleted table and a kept checkpoint, which is the usual case |
| The same: the upper bound on a host's knowledge | Sound, and looser: a disk counts as holding all that its table had, also after the checkpoint's deletion. No checker requires a recovery from a checkpoint, so only scripted tests do |
| The simulator's measurements at scale keep no checkpoint | It has no entry. Their figures for restarts are those of a start without one |
| [edge](edge.md) | As strict or stricter. K78's case keeps its 5 ms, and its larger variants are open |
| [history](history.md), and a pattern in `watch_consistency.rs` that ignores the cursor | As strict. The ring buffer's test still requires the overwritten entry to become a gap |
| [reverts](reverts.md): `may_have_collided`, `has_lost_stop`, the views, and the marks of K706 and K707 | The code matches the entry. The deleted test could not fail for its cause, and the unit test that replaces it exists |
| The same: 3.5 s after a restore to an earlier boot | Acceptable. It is bounded, is listed as K604, and has an expected failure |
| The same: the checker of stops | **Wider than its comment.** It skips every delete beside a running copy, also that of a present row, which takes a version |
| The same: a namesake's writes as unverified rows | Slightly wide: they count whenever they were written. It can hide only an unrouted row |
| [namesakes](namesakes.md), 54d63e12 | **The product promises less:** an own disk without its table has no routes in a minority. The guarantees state it, and the two new tests require both outcomes. The checker's new flag is never cleared, like its predecessor. K11's script is `fixed`, while the rest of K11 has its row and an expected failure |
| 359735b5 | Stricter: the first summary can no longer arrive in a reply. The assertion is the same |
| `verdicts_after_an_old_disk_undo_no_lost_write` | As strict. Its setup is again a snapshot, unlike what the previous review says. It waits for fresh routes to stopped rows, which is K13, so a fix of K13 needs another setup |
| `owner_serves_no_part_of_a_recovery_whose_holder_dies` | Stricter: it also requires the conflict. The new write changes no row count |
| `--own-write` requires 507 | Stricter. It needs at least one reply, and fails on any other status |
| Identity check: the exemption for unverified rows | Acceptable. It covers only the rule on healthy routes, and only rows from before the loss. It is slightly wide: any outage within the 10 s extends it, also of a member that has answered. The opposite rule skips episodes with a removal or a namesake |
| Audit: a mask after a pause under loss | Acceptable: each write of the audit has a new address, so the bound for stops applies. **Wider than its README:** it also covers restarts and outages within a region, and does not check that the observer lacked the write. No planted violation bounds it |
| Audit: a repeat as a newer write | Acceptable in itself: it needs the same write, an outage of the owner during it, and all conditions of a lost write. No planted violation bounds it |
| Audit: `may_be_lost` and `is_documented`, which that repeat relies on | **Wider than the documents.** They excuse a loss once all tables are lost, and know no checkpoint. P1 now requires that recovery, so seed 3's loss, from before the checkpoint, is no longer documented behavior. The identity check has the same gap |

The wide ones were not narrowed.

## Copies and the original disk, and two fault scripts

This is a model's review of [namesakes](namesakes.md) (54d63e12, 1e2fa7ff and 0c0a472a), by an agent that wrote none of these changes. It read the diffs and ran none of these tests.

| Change | Verdict |
| --- | --- |
| `running_instances_stay_routed_through_a_start_without_a_table_in_a_minority`, now two tests | Right for the new rule, by which **the product promises less** in a minority. The test of the majority is stricter: it checks every 10 ms, and not only after 60 s |
| The simulator's checker of conflicts | **Wider,** as that rule requires. `has_started_in_minority` is never cleared, like its predecessor. It can hide only an unrouted row |
| The marks of K11 and K13 | Stricter |
| `copy_that_has_written_across_a_cut_changes_no_route_at_the_heal` | **Weaker, not as strict.** Its timing changed because the product no longer meets the old one. The expected failure has five copies, so no test has one copy that writes at the heal. It should get one, as an expected failure of K11 if it fails |
| `restart_with_saved_death_gives_fresh_empty_answer.py` | Acceptable. The trigger, the timing and the verdict are the same, and the setup now checks the observer too. **Slightly loose:** a dead member's `link_count` is 0, so `<= 1` also passes if a node counts the owner as dead, without the record. That hides no failure, since an empty answer is the verdict, but `== 1` would be exact. It was not shown that the script still fails without the fix of K483 |
| `removed_server_leaves_empty_clusters.py` | Acceptable. Only the new field `history` is ignored, which the API documents, and the old exemption of one `app` field is gone. The docstring's "no interface names the server" is now too wide: `explain` and `/v1/history` name it in past changes |
