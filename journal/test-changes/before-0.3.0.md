# Changes to tests

A fault test that fails is answered by a fix in the system. If the test itself is wrong, its replacement must be as strict.
A model that wrote none of the code read every change since 93c9bdd to an existing test's or checker's limits, timing,
workload or seed. These are its verdicts. Changes that only add a case or follow a renamed API are left out.

## Weaker than the original

| Commit | Change | Was the original wrong? | Outcome |
| --- | --- | --- | --- |
| 6efc890 | The lab's owners load their rows in turn, not all at once | No. The simultaneous load of 400,000 rows had exposed a real collapse, and the commit that fixed it also removed it. `bulk-spread` could not replace it: it took at most 250,000 rows, and 100,000 by default | `bulk-spread:rows=400000` now has every owner rewrite every row at once. Only that phase at 3,000 nodes can show that the collapse is gone. One of its three causes, circulating transactions, now has a test that fails without the fix |
| d47bbf0 | The audit calls a late change on a saturated host inconclusive, and a slow pick too if an idle control was slow | In part: it blamed the agent for an overloaded host. But the agents may be what saturates it. The replacement covered any finite delay, let one slow control cover all hosts, and exited with 0 | Narrowed in 2c4b533: at most 10 s, a control covers its own host, and the exit status is 3. Still weaker than the original between 2 and 10 s, and `.ci/audit` accepts that status. Only status 0 is evidence for P3 and P4 |
| d47bbf0 | The audit lets a restarted replica regress if it went down within 2 s, and the owner lost its disk | Yes, where no running node holds the change. The replacement did not test that condition: in its own planted case two running nodes held the stop | Fixed in 2c4b533: a write that a running, connected node has shown is never exempt. Holders are known only for sampled rows |
| 116e798 | `bulk_message_leaves_before_the_first_acknowledgement` sends 2.5 MB on one connection, not on 34 at once | No. It failed because 420fc49 limits a node's first bulk rate to 40 MB/s on purpose: 25 MB/s on each connection overflowed a hub's uplink | Kept, as a trade-off in the product. A new test requires 2 MB to 17 regions within 1.2 s and without loss; the old one required 2.5 MB to 34 within 0.4 s. Bulk times from before 420fc49 no longer apply |
| b0c04c9 | The simulator's P7 limit grows by three times an injected delay above 300 ms | Yes: with 3 s per hop no protocol meets 15 s from the death. The replacement takes the longest delay on any path, also one that the news does not need | Kept. The promise counts from the confirmation, so the checker remains stricter than it, and guarantees.md has the limit |
| ad90396 | `scale_results_do_not_depend_on_the_number_of_threads` went from seed 1 and 10 owners to the defaults | No; a side effect of a refactoring | Restored. It passes |

## As strict as the original

| Commit | Change | Why the original was wrong, and why nothing is lost |
| --- | --- | --- |
| aae8a71 | The lab's stall count leaves out stolen time unless the thread blocked | It counted stolen time whenever the thread had also been preempted. A stall that the table causes either runs or blocks, and both still count. A late lookup still prevents a pass |
| aae8a71 | One lookup thread for 200,000 lookups/s, not 300,000 | The total rate and the limit are the same. Each tick's queue is a third shorter, so latencies from the scheduled time are not comparable across this commit |
| aae8a71 | Rows load after all hosts have started | One host's load was counted in another's cold start |
| d47bbf0 | The audit expects no delete event for a row that a new recorder's snapshot lacks | No such event exists. A row that the snapshot still has is recorded and judged as before |
| d47bbf0 | The audit syncs a restored disk | An unsynced copy that a power loss truncates is a fault of the harness, not an old disk |
| 01f2075 | Two inputs of the faulty peer come from the encoder | A literal variant number had come to name another message. The test still requires `malformed` with "4 trailing bytes". The literal was never committed, so only the result was read |
| 1cf2745 | The watch test waits for the rewritten row's version | An intermediate line satisfied the old condition. This only adds a condition |
| be6286c | Key rotation must close no connection | The behavior changed on purpose. A new test requires that a peer without the remaining key is still disconnected, in both directions |
| dbb8c87 | The proxy lab's generator uses any connection that was idle for 5 s | The proxy rightly closed connections that were idle for 30 s. Rates are the same, and any close is still an error |
| 3ceb56f | The TC test's SRV sizes are 2,300 to 2,600, not 3,000 to 3,300 | Missing additional records no longer set TC, which moved the boundary. The test still asserts that its range spans it |
| 3d1cf8c | The xDS test expects endpoints before the cluster is acknowledged | Stricter. The former order is still tested |
| cffb9e5 | Transport tests use sizes for an MTU of 1,280 | The sizes moved with the boundaries that they test, and the packet limit is lower |
| ad8f8b2 | The simulator's P3 drops writes from before the last convergence | The faults that had delayed them were no longer on record. Only writes still within their limit are dropped, after all nodes agreed |
| b0c04c9 | P7 counts from the last moment of which the observer can have heard | The owner was alive, and news of it had reached the observer indirectly. For a killed owner nothing changes |
| b0c04c9 | P4 and P8 leave out a node with an empty disk that nobody can reach | No protocol can join it. The condition needs that no running node has its address and it has none of theirs. guarantees.md has the limit |
| b0c04c9 | P6 forgets a row only where a stop may be forgotten | It had taken a lost row for a delete. It now remembers rows while an owner is masked, which is stricter |
| 9da6ccf | A purge restarts P8's 2 minutes | Nodes purge by their own clocks. Endless purges cannot hide a divergence, since each run must also converge within a timeout from its last action |
| 9da6ccf | P2 exempts a version, not its revision, that first appeared in a lost period | It applies only after the observer's own restart or purge, and the content still cannot go backward |
| 9da6ccf | Scale mode steps by 2 ms outside the propagation phase | The results there are in seconds, and their limits are the same |
| ab9a772 | P7 counts two directions of a path that were open within 1.5 s of each other as contact | The owner was running and its hello echoed the observer's, so it was rightly alive. For a stopped or paused owner nothing changes |
| f393720 | Above 300 ms of added delay, the simulator draws each retransmission at its own time | It had kept a channel blocked for 20 s after the fault had ended. Loss still applies to every attempt, though now once for a segment and not for each of its packets. No limit changed |
| 161f2f7, b13cfc9 | Three more kinds of fault and more sizes of transaction | Every seed now means another scenario, as after any change to the protocol. No kind was removed, and counterexamples are kept as scripts |

## A test that was right

After 6efc890, `malformed_oversized_and_over_compressed_input_is_quarantined_within_the_memory_limit` failed. Its invalid
transactions name an old epoch, and the new check against circulation dropped those before validation, without a report.
Giving them the current epoch would have made it pass. Instead the agent now validates such a transaction and then drops it.

## An open failure

At 74a9b56, one of two runs of `.ci/audit` failed on P4. One pick of 396,917 took 10.4 ms, was charged 6.5 ms of CPU time
and did not sleep, while its node had no bulk write or restart. On the same virtual machine, a loop that made no lookup
was charged 5.8 ms at once, one time in 200 thread-seconds. That suggests the host but does not prove it, since the
picks run for far less time. The limit is unchanged. Recording page faults with a slow pick would narrow the cause.

d303d80 answers that failure by changing the rule, and the audit's author checked it. The old rule was wrong: in 28 runs the
idle control was charged over 5 ms 8 times and picks 7 times, so one pick failed a run by chance. The new rule is stricter
on a host with a slow control, which used to excuse any number of picks, and unchanged for a pick that sleeps. It is not as
strict on a host without one: up to two picks that spin, for any length of time, are now inconclusive. They are never
reported as held, but `.ci/audit` accepts that status. A cap on the excused CPU time would close the gap; the largest
charge seen was 11 ms.

## Changes from 0f15c36 to 72b9e13

A model that wrote none of this code compared the body of every test, helper and constant in the test files before and
after, and read the changes to the lab's verdicts and workloads. No checker of the simulator or the audit changed.

| Commit | Change | Verdict |
| --- | --- | --- |
| e77d5a1 | The check of a node's output under arbitrary input accepts any part that decodes | **Weaker, restored in 179f8d2.** It had required every forwarded transaction to be valid, and would have missed a node that forwards an owner's unvalidated parts. A part must now have come from a node other than its owner. With the withholding removed from the product, the test fails |
| e77d5a1 | That test draws parts in 2 of 26 steps, and the generator has more kinds of message | As strict. No kind was removed. The wire fuzzer had left out the decoder of parts, and has it since 179f8d2 |
| e77d5a1, 79ae296, 305a9d8 | The golden wire file was regenerated under the same version | As strict for the future, but agents from before and after do not interoperate although both announce version 1. That is acceptable only before a release. The golden log is unchanged |
| 49f7a4e | The simulator's regression tests moved into five files | As strict: all 21 bodies and their helpers are identical |
| 949174f | The lab reads a thread's counters around a tick's lookups, and no longer around its lookups and checks | As strict for the table: a lookup that runs or blocks for 5 ms still fails P4. Waiting during the checks no longer excuses a lookup, and blocking during them no longer counts against one. A new test requires that a slow control excuses nothing |
| bc77c99 | The lab's flood uses 32 connections of 100 rows, not one of 10, and retries at once | Stricter in volume: the old one never reached the admission limit. Figures across this commit are not comparable. The old workload is `flood` with `rows=10` and `connections=1` |
| 8c4b955 | Scale mode ignores versions that were committed before its recording began | As strict. It had timed them from a replica's arrival. A change that never arrives still counts as infinite |
| 64f74c0, 18a47cd | Scale mode can start in rank order and take longer steps | As strict: the defaults are the same. Both options make a cold start easier or coarser, so a figure must name them |
| 21757fb, 0654ec4 | The topology and the list of fault kinds come from one definition each | As strict. The three moved tests and the order of the kinds are the same |
| 79b17e1 | The congestion model can deschedule the sender | As strict. Existing cases have no stall, and their limits are the same at the higher initial rate |
| 5fbc3f0 | The test of dead owners' rows after a cut became a helper with two callers | As strict: the original case has the same owners, seed and limit of 3 s |

### What the random scenarios do not reach

Their largest transaction has 1,200 rows, and only 2% of them write more than 200. The traces of seeds 0 to 700 contain no
part, so only scripted tests cover parts, the relay tree and nearly all sliced merges. Two sweeps at 179f8d2 therefore used
a build with smaller constants: `PART_BYTES` 256, `MERGED_SLICE_ENTRIES` 2, `MAX_UNSLICED_ROWS` 3 and `REPLY_WINDOW_BYTES` 2 KiB.

| Further change | Seeds | Result |
| --- | --- | --- |
| 58% of the scenarios write 30 to 200 rows at once, not 6% | 20,392 of 0 to 21,500, with at most 12 or 24 hosts | All pass |
| 8 ms between the slices of a merge, so that other input arrives between them | 12,001 of 30,000 to 45,000, with at most 12 hosts | All pass, as do 40,000 sequences of arbitrary input |

Reading the code had found one bug before these sweeps: a late `RequesterIsAhead` during a sliced first merge saved part of
the snapshot as lost state (5e34eb4). CI does not repeat the sweeps.

## Changes from f5e51b2 to 95b4ed3

A model that wrote none of this code read the whole diff of the tests, the simulator and the audit, and planted the faults below.

| Commit | Change | Verdict |
| --- | --- | --- |
| cb40ce3 | P1 no longer requires a recovered revision after a restart, if the disk accepted no write from when the owner first showed it until the process ended | **Weaker, kept.** The original was wrong: a node with a stalled disk must serve, and cannot store the revision. Acknowledged writes stay required. Widening the exemption to earlier revisions, or to the same process, fails a planted test each. The checker would now miss a node that does not wait for its checkpoint during such a fault; with `CHECKPOINT_WAIT` at 0, `recovered_rows_are_on_disk_before_the_first_table_shows_them` still fails |
| 5e78baa | Seeds that end in 7 get large writes and further faults | **Weaker in about 5% of the seeds, kept.** No draw was removed, but a table of over 400 rows is scanned every 250 ms and not after every change, so a briefer violation can escape. At b302083 the 480 such seeds below 4,800 pass both with every change scanned and without the additions |
| e1e224d | The simulator's driver backdates renewals, as the agent now does | **Weaker, because the promise is.** A pause of 4 s used to leave every table fresh. P7 is checked as before, on fresh tables, and a running node's table must still be fresh. No checker of random seeds limits how early a paused node turns stale; two scripts do |
| e1e224d | `repeated_pauses_change_no_route_however_briefly_the_node_runs_between_them` also requires a fresh table during each pause | Stricter |
| aeed323 | The bad-input fixture splits datagrams with the product's iterator | Stricter: it panics on an invalid length, where it used to stop |
| 41d917f | The audit checks staleness and own writes, and the correct histories of its planted tests gained stale tables | Stricter. No expected finding changed. A bound of 6.5 s, or dropping an owner's repeated answers, fails a planted test each. The new condition on overlapping faults is always true for the old kinds, so old seeds keep their faults |
| 41d917f, 928dd07 | The audit has outages within a region | As strict. They count as loss, so they excuse a flap only together with another fault. They lie within a cut, during which P3 was not judged before either |
| e18da41 | After a removal, a stored address of the member no longer counts as a way to find it | **Weaker, kept.** The original was wrong: a removal drops the address on purpose, and guarantees.md has the limit. It exempts only a node that lost its disk, has no running contact, and that no running node lists. It clears the address on every host, also on one that the removal never reached |
| e18da41 | A few survivors probe four times as often | **It weakened a test, restored.** Random probes in place of the rotation then passed every test of the rotation. `few_survivors_find_a_member_with_an_empty_disk_among_many_dead_ones` now runs 24 seeds, not 4, and fails with them |
| 72b4704 | The test of a resumed node's dials has 24 hosts, and a cut that discards pending probes | As strict: the limit of 250 ms is the same, and it fails without the fix |
| 8c1fef1 | `few_survivors_find_a_member_with_an_empty_disk_among_many_dead_ones` runs 24 seeds, not 4 | Stricter: the first 4 seeds, the scenario and the limit of 15 s are the same. With random probes planted by a model that did not write the change, seeds 0 to 14 pass and seed 15 fails |
| 95b4ed3 | A table of over 400 rows is also scanned when its node purges a member | As strict: no checker changed, and scans were only added. The original was wrong: in seed 10397, n3 purged the removed n0 at 32.03 s, and n0 returned with a corrupt disk before the scan at 32.25 s. The P2 checker missed the purge and so reported a loss that guarantees.md allows. The seed also passes with every change scanned instead. Without the new scan, the seed fails P2 and the new regression test fails P1 |

### Regression tests without their fixes

The new regression tests of 3d85f8b, 75aa89f, 88f1ec5, e1e224d, 2f9c0d5, 4a0eccb, cd7fc13, 3b0d50f, 036a709, c864693, b302083,
71367ef, e18da41, 4d2bb5b and 3918185 fail with their fixes reverted, several at a time. Two of those commits' tests pass, since they guard against a fix that goes too far:
`requests_for_the_offers_of_one_neighbor_are_bounded`, and `substitute_hub_finds_any_one_host_that_it_can_reach_in_the_only_other_region`,
which fails when a substitute has no extra dials.

### Early staleness in the simulator and the agent

Both drivers subtract `get_renewal_backdating` from the time of a renewal. The agent renews every 200 to 250 ms, and the simulator
at its first step after 250 ms. The table gives the time from a server's end until a paused observer's table is stale:

| Fault | Simulator, least of 135 runs | Six real agents, 1 to 3 runs |
| --- | --- | --- |
| SIGKILL | 10.6 s | 10.8 s |
| SIGTERM | 9.4 s | 9.4 s without the network emulator, 10.7 to 10.8 s with it |
| SIGKILL within 1 s after the observer's pause of 3.5 s | 7.0 s | 7.2 s |

guarantees.md had promised at least 10 s, and was corrected in 7e39ca1. In the simulator, a pause of 2.7 s also made a table stale
with no death at all: after the observer's own pause of 3.5 s and then another server's of 4 s.

Two gaps remain. No committed test fails if the agent's driver stops backdating. And behind the emulator, peers notice a graceful stop
only by its silence, so the tests and audits that use the emulator do not cover the closing of connections at an exit.

## Changes from 8c60425 to 4a06e51

A model that wrote none of this code read the diff of every existing test and checker. It planted no faults.

| Commit | Change | Verdict |
| --- | --- | --- |
| 1a53a7f | The table survives a kill, and an owner recovers its rows from it. Tests that restart an agent were not changed | **Weaker.** Both `p1_acknowledged_write*` tests, the kill, deleted log, corrupt log and full disk tests of `storage.rs` can now pass from the table, without the log or the peers. The P2 and P6 restart tests no longer reach a node that has forgotten the stop. The same holds for the simulator's scripted restarts, and the lab's `disk=old`, `disk=empty` and cold start. The planted discarding disk shows it: it is found only once the table is deleted |
| e9ca00a | The lab's P4 is inconclusive if a call also stalled in an idle phase | **Weaker.** One stall there excuses any number in any phase, even calls that blocked. The idle phase runs the same lookups, so a fault of the table can supply that stall |
| d46d332 | `long_list_of_small_values_is_rejected_before_it_is_decoded_whole` sends 19 MiB, not 96, and keeps the bound of 192 MiB | **Weaker.** A sync message is now at most 20 MiB, so the input had to shrink. But the whole decoded list takes about 53 MB, so the bound cannot fail |
| 1a53a7f | Random kills delete the table in 30% of the draws; disk losses keep it in 30% | Both cases are reached, and two kinds of fault were added. A start from the log alone is about a third as frequent, so an equal coverage of P1 needs three times the seeds |
| 1a53a7f | The simulator exempts an observer that lacks table space from P3 and healthy routes | As strict: it applies only to the new fault, and only while the table is incomplete and has no route to the owner |
| 1a53a7f | P1 is not checked on an owner before it is ready. P6 counts last known routes, and P2 remembers across a kept table | Stricter. Nothing was observed before readiness earlier |
| 1a53a7f | Five simulator scripts and two agent tests delete the table | As strict: that restores their scenarios |
| 1a53a7f | A faulty owner above its budget leaves a stale answer with the one remaining row | As strict: the stop must still arrive, and the new answer is the design's |
| 1a53a7f | The agent tests' `wait_for_routes` waits through a stale answer, where it panicked | It still needs a fresh and exact answer. A brief stale answer is no longer noticed there; the audit's probes cover it |
| e9ca00a | The lab judges P3 during node faults, and counts stale tables apart from flaps | Stricter. P7 counts last known routes unless the node hears no peer, as the design says |
| ea56e6d | A read that finds no route is repeated if an owner became routable meanwhile | As strict: the first attempt still must not use the owner |
| 2eb399e | The longest names give over 130 SRV answers, not 150 | As strict: the IDs are now 63 bytes long, and part of each target |
| 2eb399e | SRV weights are scaled; the xDS stream limit evicts the largest client | The behavior changed on purpose, and each test asserts more than before |
| d46d332 | The largest snapshot has one page of entries; the faulty peer's list has 2.2 million replies | As strict: both follow the smaller message limit, and the list is still rejected for its length |
| | `0.0.0.0` and `[::]` left the test of canonical addresses; the golden wire file is that of version 2 | As strict. Those addresses are now refused, and the released log file is still read |

## Changes from 4a06e51 to f101851

The same model read these.

| Commit | Change | Verdict |
| --- | --- | --- |
| f10f7c5 | With small pages, an invalid transaction counts as a disturbance | **Weaker.** The original was wrong for the faulty owner's own writes, whose repair takes a round trip for each page. But the disturbance is the whole fleet's: in a third of the seeds it suspends the 2 s for every owner, and restarts the 2 minutes of P8 |
| cb39893, d5002b6 | The simulator does not require a route to a row that is expired or unhealthy | **Slightly weaker.** It takes the verdict from the product, also for a row that was written without a lease or check |
| 815ca39 | The test of a region's outage counts standby links apart, and bounds them at twice their usual number | As strict for the other links. It does not bound subscriptions over standby links |
| 815ca39 | A new node need not list a dead owner's rows | The original was wrong, since it broke P2. Nothing replaces it for the rows that such a node must still hold |
| 7870e1e | The largest owner restarts in four ways, not one, and its own memory is bounded too | Stricter |
| 78a73ed, 9174d1d | The restart tests also run without the table, the lab's P4 excuses no stall, and the long list shows where decoding stops | They restore the three weaker tests above. The random scenarios still delete the table in 30% of the kills |
| 22139f9 | A hanging observer must have no fresh route to the dead server at 14.8 s, for five times of the hang. It had to be stale at 14.8 s, for one | As strict for P7: early staleness was the old detector's means. The test no longer asserts that the route existed at the hang |
| 22139f9 | The pause during a death also follows a graceful stop, and a mass death must take at most 7 s | Stricter |
| 652a139 | The overload model stops a fifth of its rows and counts a masked owner as stale. The flooder's unit tests have neighbors in their own region | Stricter, and as strict. Overload figures across this commit are not comparable |

### Changes to the audit

Their author made them. [The second reading](#second-reading-up-to-c4e0936) has the verdicts.

| Commit | Change | Reason |
| --- | --- | --- |
| 20228ce | A write may be lost only if the owner lost its table with its disk, and a node may regress only if it lost its table | Stricter. Half of the random kills delete the table; the seed's other draws are the same |
| 20228ce | A loss is a limit if every node has lost its table. One planted case, which required a stop to survive that, now keeps the tables | No copy exists in that case. A new planted test requires the stop if any table is kept |
| 20228ce | A table counts as stale only if it is not renewed. A stale answer from a renewed table counts as the loss of those routes | Answers are now stale for each app. The loss is still a flap |
| 20228ce, 1b9f402 | A missing route in the first fresh table after a cold start or a pause of over 4 s is a limit, if the owner has written 50,000 rows at once or links are capped | **Weaker**, and made after runs had shown it. The design lets a node answer for small owners before a large one has arrived. The answer must be stale and not empty, and on a healthy network the route must return within 10 s |

## Weaker tests that were restored

Their author made these changes, and they had a second reading too. Each defect was planted by hand and not committed.

| Commit | Change | Planted defect | Result |
| --- | --- | --- | --- |
| 78a73ed | The kill, deleted log and full disk tests of `storage.rs`, and the P1, P2 and P6 restart tests, run with a deleted table and with a kept one. An old or empty disk deletes the table by default | The agent ignores its log | The three storage tests fail. `p1_acknowledged_write_that_no_peer_holds_survives_sigkill` fails, and passes with a kept table. The whole-fleet, P2 and P6 tests got no planted defect |
| 78a73ed | The same for the corrupt log test | An agent with a corrupt log drops sync messages | It fails, and passes with a kept table |
| 78a73ed | A simulator script in which a start keeps a table runs again with every start deleting it | The driver ignores the log | Of 38 scripts on disks, recovery and starts, 13 fail; without the second run, 6 |
| 78a73ed | The lab's restart phases take `table=kept` or `table=deleted` | The agent ignores its log; 6 nodes, `kill:nodes=100%` | P1 fails on 858 rows with `deleted`, and passes with `kept` or without the defect |
| 78a73ed | Any stalled call fails the lab's P4 again, also in an idle phase | The former excuse | The checker's test fails |
| 9174d1d | The long list ends with 10,000 boxed replies, and the decoder may allocate fewer than 100 times. It may hold 96 MiB beside the input, as it first could | The test also decodes the list whole | It fails with 10,017 allocations |

A bound on memory alone cannot fail for the long list: 16 and 20 MiB of it can round to the same capacity.
The corrupt log test still passes when the agent ignores its saved members, probably because the peer dials it.

With deleted tables, the whole-fleet P1 test and the P6 test failed at once: lookups returned older rows than the API had. A new agent
cannot mark a deleted file, so a reader followed only at its thread's next poll, up to 25 ms after the agent was ready. Since
aa13cda that thread notices the deletion, and each lookup then checks the path. The tests were not changed. A gap remains if the
thread does not run at all between the deletion and the publication of the new table.

## Further changes up to c4e0936

| Test | Change | Reason |
| --- | --- | --- |
| The simulator's propagation and healthy routes checkers | An invalid transaction exempts only its owner from the 2 s limit. Only a row with a lease or a check may be unhealthy | Stricter, as the review asked |
| `message_larger_than_the_window_arrives_and_leaves_no_buffer` | The same 30 MiB go over the bulk channel | The sync channel now allows 20 MiB |
| `survey_names_the_node_that_does_not_answer` | It first waits until the peer counts as alive | A survey asks live members, and a peer can be ready a moment earlier |
| `table_has_only_the_staging_name_until_it_is_published_with_mode_0640` | A first table has the staging name, where it had none | Readers of a deleted table need it |
| `test_named_metrics_exist` | It adds a stopped peer, and collects names over several requests | The lag has series only then |
| The audit's `is_documented` | It allows 200 ms between two hosts' clocks when it looks for the lost write | Made after two runs had shown it. It moves 871 findings from violations to the limit for rows of which no copy exists |

## Second reading up to c4e0936

A model that wrote none of the three sections above read their diffs, and every other change to a test or checker from f101851 to c4e0936.

| Commit | Change | Verdict |
| --- | --- | --- |
| 0f3c394 | The audit allows 200 ms of clock error when it looks for the lost write | **Slightly weaker, restored.** The original was wrong: a node that shows a write proves that it was sent, whatever the clocks say, and every missing write must still have no copy. But the allowance also covered writes that the node never showed, so a lower version of one write was excused by another write up to 200 ms later. It now applies only if the earlier answer shows a newer write or a delete. The commit had no planted test; it now has two, and the second fails without the narrowing |
| 20228ce, 1b9f402 | A missing route to a large owner after a cold start or a long pause is a limit | **Weaker, restored in part.** For a pause, any large write since the start of the run was enough, although the node already held those rows. The write must now have finished at most 10 s before the pause; a planted test fails without that. The excuse for a node without a table stays: it has all rows to fetch, its answer is stale, and P3 bounds the wait |
| 20228ce | A loss is a limit if every node has lost its table | **Weaker, kept.** The planted case that changed was a true breach of P6 across a restart, which replicas in memory cannot prevent; guarantees.md states it. One gap remains: the tables count as all lost if each was lost within 10 s of the owner's copies, even if some node held the write at every moment. No scenario restarts a fleet that way |
| 20228ce | A write may be lost only with the owner's table, and a holder counts again once it has recovered | Stricter |
| 20228ce | Only a table that is not renewed counts as stale | As strict: a stale answer from a renewed table counts as the loss of every route, which is judged as a flap for each owner |
| 20228ce | A full table excuses flaps and P3 on its node, and a load above 20,000 changes/s excuses P3. The tables above omit this | As strict: both apply only to new faults, and full tables have a check of their own |
| 78a73ed | Restart tests run with a deleted table and with a kept one, and the lab's P4 excuses no stall | Stricter, with one exception, **restored:** the last restart of `verdicts_after_an_old_disk_undo_no_lost_write` had lost its case with a kept table |
| 9174d1d | The long list ends with boxed replies | Stricter: about 113 MiB in place of 192, and the count of allocations can fail |
| 40087fb | Two exemptions of the simulator are narrower | Stricter than before. A faulty owner with small pages remains exempt from the 2 s |
| 40087fb | The survey test waits for its peer | As strict: its assertions are the same, and a peer that never counts as alive fails it |
| 7d4ef09 | The 30 MiB message uses the bulk channel | As strict: the same size through the same 8 MiB window |
| 5ebc398 | A first table has the staging name | As strict: the list of files is still exact, and opening the path must still fail |
| dfbd63c | The metrics test has a stopped peer | As strict: every documented name must appear |
| | The pause during an overdue death starts 5.9 s after the stop, where it waited for a lag of 6.3 s. The tables above omit this | As strict: the same 3.7 s still span the verdict at 6.9 s, and the reported lag must now be at least the true one |
| | The sender's tests use incompressible items, and its backlog has 8,000 items, not 4,000 | As strict in rates and deadline. The backlog's order and content are now checked too |
| 7e75d9e | The overload tests require five of the ten seconds to have a p99 above 2 s, where they read only the second one | Reviewed in the next section. It is the precondition that the fleet is overloaded; the assertions on stops, flaps, throughput and recovery are the same |

## Changes from c4e0936 to 1ab6fcf

A model that wrote none of these read every changed line of an existing test or checker. It planted no faults.

| Commit | Change | Verdict |
| --- | --- | --- |
| 8bc7117 | A row that a node withdrew for a stop which the owner then lost may stay unrouted there, and differ from other nodes' routes | **Weaker, kept and narrowed.** The original contradicted P6. The history must hold such a lost stop, and guarantees.md has the limit. But the withdrawal is read from the product, and the checker does not require that the table was full. It had also stopped comparing the row's health verdict, which is restored |
| 8bc7117 | An isolated node may verify a death for one added round trip longer | **Weaker under injected delay, kept.** The original was wrong: echoes still arrive for that long. Like P7's allowance, it takes the longest delay on any path |
| e759081 | A host behind a cut is no contact for a node with an empty disk | **Weaker, kept.** The original was wrong: no protocol can reach that host. The exemption ends with the cut |
| 2a6490c | P5 takes a delete for a repeat if only refused writes follow the previous delete | As strict, except where that previous delete had an unknown outcome. A repeat takes no version, so it is no part of the transaction |
| 7e75d9e | The overload tests require five late seconds, not that the second one is late | As strict. It is only the proof of overload; the load and every limit on stops, flaps and recovery are the same |
| cd519e7 | The congestion detector's tests pass a high input rate | The behavior changed on purpose. Their limits are the same, and new tests cover the low rate |
| e759081 | The test of parts that meet became a helper with two callers | As strict: the original has the same regions, 25 s and twice the links |
| a895925 | The table's model and stress tests give half of the rows equal metadata, and the test of a full file system gives each row its own | As strict: both encodings are reached, and the last keeps its table's size |
| 469a1d2 | The DNS tests cover both forms of target, and the upgrade test checks every DNS answer | Stricter |
| 5a8f94d | The tests of validation follow the new API, the encoder is compared with postcard, and memory is sampled every millisecond | Stricter, with the same bound of 128 MiB |
| def9c19 | The test of the feed's bound states each item's bytes, where it built a row of 1 MiB | **Slightly weaker, kept.** The bound is the same, but the count moved to `zroute-proto`, and this test no longer covers it. A new test bounds a watched agent's memory |
| e0c9a51 | The isolation benchmark gives the agent its own cores, and sends 50,000 lookups/s, not 20,000 | It has no limit on time. Figures across this commit are not comparable |

A second model read that reader's own changes, and the one after 1ab6fcf:

| Commit | Change | Verdict |
| --- | --- | --- |
| c513bb9 | The audit's allowance for clock error and its excuse for large owners are narrower, and `lost_writes.rs` also keeps the table | Stricter. Each narrowing has a planted test on both sides of its boundary |
| 896d37a | The proxy lab uses the lab's histogram, with two significant digits in place of three | As strict: the limit of `traffic` reads the maximum, which is exact. Judged from the description |
| f79fdf4 | A page's expected size is 32 KiB plus one second of the link's rate | The rule changed on purpose. The tolerance is the same, and a new test covers fixed delays |

## P7 under added delay

The simulator's checker allowed 15 s plus three times the longest added delay. It now allows a stopped or paused server no extra
time, and a cut-off one a single delay, in which it still receives earlier packets. That is stricter in every case.
The unit test `slow_links_postpone_deaths_only_while_they_last` required a member to stay alive at a lag of over 13.9 s, which violates P7.
Its replacement requires the exact lags at which a member expires.

## The audit's allowance for clock error

A regression is a limit only if every write that the node can have shown may be lost. That list took in any write up to 200 ms after the
newer answer, so an owner's first write after a cold start made a violation of the documented limit. The allowance now ends at the write
that the answer shows. `write_after_a_cold_start_counts_against_an_older_answer_only_if_it_was_shown` plants both sides, and
[independent-check.md](../measurements/independent-check.md#the-last-p2-violation) has the trace.

## Shared polling and memory checks

| Change | Why | Strictness |
| --- | --- | --- |
| The memory assertions of `large_owners` and `large_watches` are one function, `check_memory_during` | Four copies | The same 128 MiB, sampled each millisecond |
| Polling loops call `poll_until_ok` or `tests/support/polling.rs` | Eight copies | The same timeouts and intervals, except that the fixture `TestTable` waits 120 s instead of 60 s for its own freshness, and polls more often |
| A fleet also restarts 7 s after the writes that its owner loses | The existing tests restart at once | An added test |
| The tests of a dead owner's rows and of lock files also check `/v1/apps`, and a restart under shared locks | Neither was asserted | Added assertions |

With [compression in columns](../design/columns.md):

| Change | Reason |
| --- | --- |
| `overloaded_links_delay_only_ordinary_changes` has links of 24 Mbit/s, not 28 | At 28 it failed its own precondition: only 3 of 10 seconds were late. `links_at_their_capacity_delay_no_stop` keeps 28 with all other assertions. The stops take under 0.8 s at 22 too, and 4.4 s at 20 |
| The simulator's faulty owner and the fixture of `bad_input` open packs. The random sequences, the fuzzer and the golden file have a pack | Bulk items, and live ones of 1 to 4 KiB, are now packed. Neither opens a pack that spans datagrams |

## Rollback of unfinished loads

| Change | Reason |
| --- | --- |
| For a holder that is loading, the P1 checker expects the rows that it held before the load, not the loaded pages. It reads `is_loading` from the product | Recovering a page [violates P5](../bugs/recovery/unfinished-loads.md), so no protocol passed seed 43030577. Rows that the load has overwritten or deleted now count |
| The test of a load that a later epoch ends expects the three earlier rows, not none | It asserted the loss |
| `--force-loads` and the new scripts of unfinished loads omit the checkers of P3 and healthy routes | A load masks its owner. No existing scenario is affected |

## The lab times outages on a second thread, and continues after a late setup

After each change of a table's stamp, one thread read every owner's sentinel on every table. With 10,000 owners and 39 tables, that is
390,000 lookups, and a death was timed at the end of the pass. A second thread now runs the same code on only the owners that a kill or
cut affects, and supplies those times. The first still finds flaps and stale tables among all owners. No limit has changed.

Rows that are late in the setup ended the share without a result. They now fail the check "run completed".

## The wait for convergence among nodes that have all lost their disks

A model that wrote none of the changes in this and the next three sections read the diffs from e44835c to 1fbd7b2. It ran none of these tests.

**Verdict on 7d2a78d: as strict against P8, and stricter for a start that never ends.** The three failures were the harness's: it applied
a limit of 0 s where P8 allows 120 s. Two gaps remain. A group that stays stale for all 120 s still passes. And the hold time counts from the
first check without a divergence, so a group whose nodes become fresh between two checks is not held for 3 s, and its convergence time omits the stale period.

Seeds 121002812, 121162299 and 121385134 reported P8, "has no fresh table", 10 to 13 s after their last fault. P8 allows 120 s. In each,
only two agents ran, and both had lost their disks. The checker allows such a group to stay stale, so `run_until_converged` counted that
state as convergence after 3 s, and cleared the time of the last fault. After the 10 s timeout for the fleet, the node with an empty disk
became fresh, while the other waited 3 s more for its stored neighbors. The checker then saw a stale node beside a fresh one, and no recent fault.

The checkers are unchanged. `run_until_converged` now counts a group of connected stale nodes as converged only after 120 s, so the
run continues until their starts end. That checks more than before, when most such runs ended first.
`wait_for_convergence_detects_a_start_that_never_ends_among_nodes_that_have_lost_their_disks` plants a start that never ends, which
the earlier wait passed.

## Verdicts on the changes from 418f3d7 to e44835c, and on earlier ones

A model that wrote none of these changes read the diffs from 418f3d7 to e44835c, and 380befd. It planted no fault.

| Commit | Change | Verdict |
| --- | --- | --- |
| 9c2fc12 | P1 expects of a loading holder the rows that it held before | **Weaker for loaded pages, stricter for overwritten rows; kept.** The original contradicted P5. Transactions that arrive during a load are exempt too, and no lookup has seen either. `is_loading` comes from the product, but a holder that never leaves it is unreadable and fails P8. `planted_faults.rs` has no such case; `unfinished_loads.rs` asserts the rows directly |
| 9c2fc12 | The test of an ended load expects three rows, not none | As strict for the new behavior: exact counts of rows and versions, and three ids, leave no space for a loaded row. It compares no row's version, so an overwritten `stopped` would pass, and it tests the routes instead of `is_readable` |
| 9c2fc12 | `--force-loads` and the scripts of unfinished loads omit P3 and healthy routes | As strict: they replace nothing, and every other run keeps both checkers. The omission covers all owners and not only a loading one, so these runs are no evidence for either promise |
| 63f7e99 | A second thread times the lab's outages | As strict. It runs the same code on every owner that the outage checks read, and flaps, stale tables and the canary still come from the full pass. Times are shorter by the former measuring delay, so they are not comparable across this commit |
| 63f7e99 | Late rows, a late setup or a missing host no longer end the run | As strict: each records an error, which fails the run. The other figures of such a run leave out a missing host, and may include the load |
| 380befd | The audit's clock allowance ends at the write that the answer shows | **Weaker, kept.** The list of writes that must all be lost is shorter, so more regressions count as limits. The original was wrong: a write that was sent after the answer and is not in it cannot have been shown. The planted test covers both sides for a row, but not for a delete |

Other models that wrote none of the changes gave these verdicts earlier:

| Change | Verdict |
| --- | --- |
| The P7 checker under added delay | Stricter |
| The unit tests of heartbeats | Stricter on deaths |
| The overload test's links of 24 Mbit/s in place of 28 | **Probably a milder overload than before** |
| `TestTable` waits 120 s in place of 60 s | **A looser guard against a hang** |
| The shared test helpers | As strict |
| The fixtures open packs | **They miss packs that span datagrams** |

## Lost stops

**Verdict on 3a2b420: stricter for P8, weaker for P5 and healthy routes; kept.** P8 now compares every route, as the mission requires. The script
covers a stop, a drain and a delete, and expects the row unrouted on all nodes instead of one. P5's exemption is needed, since the owner's
row has a state that no client wrote, and app, address and weight must still match. It has two gaps:

- It does not require that any table was full, so an owner that stops a row after any lost stop passes. The healthy routes exemption follows it.
- The P6 checker takes a row's state from the client's revision. It does not count the rewritten row as a stop, so only the assertions of
  `lost_stops.rs` would detect a later route to that revision on all nodes.

| Change | Reason |
| --- | --- |
| P8 compares the routes of a row with a lost stop, which 8bc7117 had exempted. The script of that case expects the row unrouted everywhere | The owner now [rewrites the row](../bugs/capacity/own-rows-overflow.md#a-withdrawal-whose-change-is-lost) |
| P5 accepts a running revision as `stopped`, if the owner has rewritten it and the history has a later stop that the disk lost. The checker of healthy routes exempts that row, and no longer one that was withdrawn for a verdict | The same. `quarantine_checker_detects_a_row_that_its_owner_stops_without_a_lost_stop` plants the other case |

## A valid snapshot ends a quarantine

**Verdict on 48f7e78: as strict against P5, for a behavior that changed on purpose.** The original required the refusal of a valid update.
The replacement adds that a snapshot's valid row is not applied beside an invalid one, and that reports continue and end.
It counts rows without comparing their content, as the original did.

`merge_that_covers_a_quarantined_range_waits_for_the_next_epoch` asserted that a valid snapshot is refused. That refusal
[blocked other updates](../design/bad-updates.md#a-quarantine-delayed-the-owners-other-changes), which P5 forbids. Its replacement,
`only_a_valid_snapshot_delivers_quarantined_versions_and_ends_their_reports`, plants the invalid change in a snapshot of the same and of a
later epoch. It expects no row from those and further reports, and then all rows from a valid snapshot and no report.

## The slow fetch of a start uses live transactions

**Verdict on d89b314: as strict.** The workload changed after a failure, but the failure was the test's precondition, and the product had become faster.
The 50 rows, the 200-byte pages, the seed, the 15 s timeout and both assertions are the same, and the precondition proves that the fetch is still slow.
No test now asserts the first table of a start that missed one bulk transaction under these page limits.

`start_waits_for_an_owner_that_has_answered_and_whose_fetch_takes_seconds` failed its precondition that the start takes over 4 s. Its 50 missed
rows were one bulk transaction, which the owner now [retains and offers](../design/bulk.md#both-hubs-of-a-receiving-region), so the start ended
with all rows after 1.7 s. The same rows are now five live transactions, which only the fetch delivers. Both assertions are unchanged.

## Other changes from e44835c to 1fbd7b2

The same model found these in the diff. None had been recorded.

| Commit | Change | Verdict |
| --- | --- | --- |
| 0ad0d73 | `write_is_flooded_and_acknowledged_after_its_log_write` expects the fixture's clock as the version, not 5000 | As strict: the writer now reads the environment's clock, and the comparison is still exact. The checkpoint test restores at the same clock instead of a later one, and still compares digests |
| 2869472 | The lifecycle tests pass `OwnRows` instead of a flag | Stricter: the same cases, and one for awaited rows |
| 3a2b420 | The table's tests pass a reason to `withdraw_row` | As strict. The reopen test is stricter, since the reason must survive. The model test uses only `Stop` |
| 3a2b420, f320a62 | The generator of bad input has a 13th payload and draws `is_provisional`; `wire-2.txt` follows | As strict: every earlier kind remains, though a seed now draws other inputs. Wire protocol 2 is unreleased, so its samples may change |
| 4879760 | `log-2.txt` has its compressed sample again | Stricter: the file is byte for byte that of a96a6a1, which afa92cd had overwritten |

## Two tests on real agents whose setups relied on slower delivery

| Test | Trace | Change |
| --- | --- | --- |
| `holder_keeps_its_shown_rows_when_the_owner_loses_its_disk_during_a_load` | It failed 12 of 12 runs at 1fbd7b2 with 5,001 rows. The holder had requested 1,785 offered parts and applied one whole transaction, rows 80,000 to 84,999, before it loaded a page. The test took that for a load, and the owner rightly recovered it | The owner restarts before the holder does, and so has nothing to offer. The assertions are unchanged, and the holder rolls back one load |
| `invalid_transaction_stops_whole_at_the_first_agent_and_its_owner_recovers` | It failed 44 of 80 runs. Since 48f7e78 the owner's valid row can arrive by a merge before its next epoch opens. The second invalid transaction then overlapped the quarantined versions, and was dropped without a second entry | It also waits for that epoch, and for a stop and a start in it to reach every agent. 48 of 48 runs pass |

**The first change was taken back.** Its trace also showed a defect, [a second copy at every restart](../design/bulk-streams.md#offers-to-a-starting-node). With that fixed, the original test passes.

### Review of 73572fb

A model that did not write the change read the diff, both tests and the code that they exercise. It ran nothing, so the traces and
run counts above are the author's.

| Test | As strict? | Was the test wrong? |
| --- | --- | --- |
| `holder_keeps_its_shown_rows_when_the_owner_loses_its_disk_during_a_load` | Yes. No assertion, limit or row count has changed | Yes. `write_rows` commits 5,000 rows at a time, so 5,001 rows are `shown` and one whole transaction. P1 requires their recovery, and P5 forbids only a part of a transaction. **Accepted** |
| `invalid_transaction_stops_whole_at_the_first_agent_and_its_owner_recovers` | Yes, for two invalid transactions in different epochs, which its comment intended. It now also requires the epoch, and a stop and a start in it | Only in part. Its setup was outdated, but its failures showed a defect of the product, which the new waits avoid. **Accepted as a test of that case, not as the resolution of the failure** |

**The defect against P5 is fixed in c219361.** A second, different invalid transaction that overlapped quarantined versions had been dropped
before its validation, without an entry, log line or count. It is now validated and quarantined, and a valid one is still neither applied nor
forwarded. Two tests in `bad_input` cover it, whole and in parts. A model that did not write the fix ran these cases before and after it:

| Input | Before | After |
| --- | --- | --- |
| Three copies of one invalid transaction in parts, from its owner | 1 rejection | **3**, each after a new assembly and validation. A rejected part never enters `seen` |
| 5 MB of live copies of a valid transaction with a quarantined version | Dropped | **They exhaust the owner's live budget**, so the owner is deferred as `over_budget` |
| An invalid transaction whose versions the replica already has | No rejection | **No rejection:** it counts as a duplicate |
| An invalid transaction of an earlier epoch, in parts | No rejection | **No rejection.** Sent whole, it gets one |

The last two are still dropped without the entry that P5 requires. quarantine.md now lists both; an entry would need the validation of every duplicate.
The first has since been fixed: rejected parts enter `seen`. The second stays, since the budgets bound the cost of that validation.

Two gaps remain in the first test:

- It prints `abandoned_loads` without asserting it, and takes any second row for a page. It would also pass if no load had begun.
- It no longer has a holder with an offered transaction beyond a gap. With a running owner, it could check that each transaction is whole or absent.

## The audit reads extended DNS errors

**Verdict on 18d58ab: as strict against P1 to P8, stricter for clients that read the error, weaker for all others; kept.** A model that wrote none of it
read the diff and [ran the audit](../measurements/independent-check.md#20-agents-on-one-machine-at-18d58ab).

- **The original was not wrong.** Its query had no EDNS, and such a client still gets the same NXDOMAIN. The change tests the new behavior; it does not resolve that failure.
- **Weaker.** Seed 511's violations are now limits, and no query without EDNS is sent. The exemption needs error 19 and a stale lookup in shared memory,
  and each case is still reported. It concerns the promise on empty answers in guarantees.md. The mission has none, and its P3 excludes a node that is cut off.
- **Stricter.** A wrong, missing or superfluous error is a violation, although the last two need three mismatches in a row. Stale addresses still count for P2 and P6.
