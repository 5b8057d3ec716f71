# Checks of the fixes in 0.3.0

| Run | Commit | Result |
| --- | --- | --- |
| The 162 fault cases of that time | 26a8a18 | 159 showed their bug. One each of K4, K41 and K78 held |
| `cargo test --workspace` | 79eb692 | `stops_beyond_the_link_capacity_cause_no_congestion_collapse` failed. It fails on 1 of 20 seeds, also on 26a8a18, and later changes moved the failure off its seed. That is no fix (K93) |
| The lab, 70 agents, seed 401, three times in turn with 26a8a18 | 4b3078e | Every check passed. CPU time 385, 347 and 340 s, against 388, 349 and 337 |
| Simulator seeds 210,000,000 to 210,029,999 | e0a2d93 | None failed |
| The audit, 16 agents, seed 541 | 573827e | No violation. It counted 7 cases of P1 and 3 flaps as limits |
| `cargo test --workspace` | 3825e7c | `start_ends_in_time_on_slow_paths_although_every_neighbor_is_starting_too` failed on the first bound of K139, which was then changed |
| The lab, 70 agents, seed 402, three times in turn with 26a8a18 | f8fe211 | No wrong answer, flap or stale table. P4 was inconclusive on both: 11,777, 71,005 and 171,653 of 5.6 million lookups began or ended late, against 4,780, 5,212 and 17,856. That difference is not traced |
| `.ci/run` | 8decdc9 | One test failed, whose premise the fix of K160 had removed. It now deletes the lock file too |
| The lab, 70 agents, seed 403, three times in turn with 26a8a18 | 2056ba0 | No wrong answer, flap or stale table. P4 was inconclusive. CPU 10.5, 11.8 and 11.1% at 12, 32 and 14% steal, against 7.9 and 9.8% at 0 and 7%. The third run of 26a8a18, at 49% steal, failed P3 and P4. Late lookups rose with the steal on both |
| Simulator seeds 260,000,000 to 260,011,999 | 2056ba0 | 260009727 failed P3 ([K356](../bugs/membership/k356-untraced-seeds.md)) |
| The audit, 24 agents, seed 542 | 66efb43 | No violation. It counted 4 flaps as limits |
| Simulator seeds from 280,000,000, ended after about 17,000 | 66efb43 | 280000959 failed P2, 280017458 P1, and 280005612, 280011491 and 280017345 P3 |
| Simulator seeds 281,000,000 to 281,019,999 | 4a2b9fb | 281011942 failed P1, 281015253 P3, and 281013650 masked a healthy server |
| `.ci/run` | 4a2b9fb | `full_disk_fails_writes_with_the_cause_until_there_is_space` failed: its file size limit raced with the start's save of `members.json`. It now waits for that file |
| The lab, 70 agents, seed 404, three times in turn with 26a8a18 | d195b3d | No wrong answer, flap or stale table. P4 was inconclusive on both: 5,274 to 43,575 of 5.6 million lookups were late, against 14,334 to 86,376. CPU 9.1 to 9.3%, against 7.7 to 8.0%, at under 1% steal |
| The other parts of `.ci/run`, at a load of up to 200 | 4a2b9fb | One audit left P3 inconclusive. One case each of K112, K196 and K250 failed. The status page had a lint error, since corrected |
| The audit, 60 agents, seed 543, all scenarios, beside other tests | a78de5d | **Failed.** P3 was violated for 189 of 187,203 cases, with up to 8 s for writes of 100,000 and 250,000 rows (K102), and heartbeats 4 times ([K530](../bugs/api/k530-silent-watch-in-audit.md)). P4 was inconclusive once. The other checks held, with 20,635 cases of P1, 39,630 of P2, 7,436 of P6, 1,502 of own writes, 113 flaps and 8 empty answers counted as limits |
| The audit's `largest-owner`, 60 agents, seed 543, three times in turn with 26a8a18 on an idle machine | e659991 | The write took 2.09, 2.35 and 2.55 s to 99% of watches, against 2.00, 2.15 and 1.90 s. P3 failed twice and was inconclusive once, and failed once on 26a8a18. Heartbeats held |
| 21 recorded histories of 3 to 7 agents, with 1,072 faults and 26,503 acknowledged writes, checked by a model that wrote no fix | a78de5d | 16 were clean. One showed K102, one K13, two K87, and one a lookup of 5.4 ms on a busy machine. No write stayed lost. They had no faulty peer, power loss, proxy or upgrade |
| Simulator seeds 290,000,000 to 290,199,999, which guided no fix | a78de5d | [24 failed](../bugs/membership/k356-untraced-seeds.md#not-traced) |
| `.ci/run`, ended after the first failure | e659991 | `largest_owner_is_watched_within_the_memory_bound` failed, and its message was lost. It then passed 11 times, with 88 to 127 MiB in its merge against a bound of 128, which is the likely cause. 66efb43 used 120 to 124 MiB. The test is unchanged, and can fail again |
| `.ci/run`, and `cargo run --release -- dev --once`, on clean clones | e57c43a | Both passed. The first took 44 minutes beside the sweep of seeds. One open case each of K38 and K471 held |

Models that wrote none of the fixes then tried to break them, and about two thirds of their finds were regressions. The scripts are in
`tests/faults`, listed under the bug whose fix they concern.

The next two sections describe 32109c7. Both bugs now have files of their own.

## K127: a kill on a full tmpfs loses last known routes

A model that fixed K28 saw it with `storage_kill_load.py 50 1000 --full`: 7 of 21 kills of a receiver left a healthy owner without a route until the catch-up, against 1 of 12 on
26a8a18, in one run each. The answers were stale. It is not traced.

## K128: gaps make empty answers stale under plain load

A model that tested the fix of K36 found it, with `steady_writes_keep_tables_incomplete.py`. Larger transactions travel in the bulk class, so single changes overtake them, and any
owner's gap sets the one flag of the whole table. Prometheus discovery failed on that flag too, and now ignores gaps. The stale answers are open. The fix of K36 stays, since a stale answer
is better than a wrong one.

That fix also broke a setup check of `kill_forgets_shown_delete.py`, which required a fresh empty answer behind a lost update. It now also accepts a stale empty one; its verdict is unchanged.
The proxy lab's `traffic` likewise took a stale empty answer during a bulk write for a partly applied malformed one. It now requires that the malformed write's app has no route, fresh or
last known, and that the table is renewed. It no longer requires the empty answer to be fresh.
`p6_stopped_instance_stays_unrouted_across_restarts_until_its_owner_writes_it` failed on a stale answer in 3 of 24 runs. It and the runbook's test of a mute now fail on any route, and wait for the
empty answer to be fresh. The last check of the proxy lab's `lookups/isolation.rs` still requires a fresh one at once.
