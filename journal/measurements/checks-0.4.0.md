# The check of the promises of 0.4.0

The checker wrote none of the product's code before this check. All runs but [the last](#the-final-code) shared 32 cores with builds and other tests, at a load average of 30 to 100 and a low priority.
So they judge answers, and time bounds only where those held. The simulator's seeds are in [seeds-0.4.0](seeds-0.4.0.md).

**No run of the audit with all scenarios has passed.** Its findings were wrong rules of its own, time bounds on a saturated host, a documented limit, and some that remain untraced. On the final code and an otherwise idle machine, only its rule `no flaps` failed, nine times.

**No write was lost, beyond the documented loss of all its copies. Three wrong answers were found, all in the history and reverts:**
[K900](../bugs/api/k900-revert-to-lost-version.md), [K901](../bugs/api/k901-history-during-recovery.md) and [K902](../bugs/api/k902-gap-age-follows-wall-clock.md).

## Repeating it

```sh
cargo build --release -p zroute -p zroute-c -p zroute-audit
tests/soak/check-promises /tmp/promises 34004     # as root, with a new seed; 6 minutes and about 8 cores
```

It prints one line for each of its seven steps, with the path of its report, and exits with 1 if one has failed. `ZROUTE_BIN_DIR` selects other programs.

- If the audit fails, `zroute-audit check --verbose` and `zroute-audit dump` on its directory give each finding's time, the faults and the host's load.
  The overload lasts from 132 to 150 s. Only `no flaps` and `P3` from then until 157 s, on a host that is over 95% busy, are the known issues K93 and K862.
- For a finding of P1 or P2, search the dump for an `Observed` line of that owner and stamp on a node that has kept its table or its disk. With one, a write is lost. Without, see 7 below.
- A rule of `features` that starts with a known issue's id is reported, and does not fail the run.

## Promises

| Promise | Source | Checked under faults by |
| --- | --- | --- |
| P1: an acknowledged write survives restarts, and is recovered after an old or empty disk | Brief, guarantees | Audit, identity |
| P2: no version goes backward | Brief | Audit, identity, features, followers |
| P3: 2 s to 99% of the servers, and 10 s to all | Brief | Audit |
| P4: lookups take under 5 ms | Brief | Audit, in shared memory only |
| P5: a rejected update is quarantined whole, and blocks nothing | Brief | Audit |
| P6: a shown stop is never routed | Brief | Audit, identity, followers |
| P7: a dead server is unroutable within 15 s | Brief | Audit, identity |
| P8: equal tables 2 minutes after a heal | Brief | Audit, identity |
| No flaps; stale after 5 s; no false empty answer; atomic transactions; full tables; disk errors; reboots; leases and checks | Guarantees | Audit, identity |
| Conflicts have a documented cause, and are not routed; drains and mutes persist; `leave` and removals; clock steps | Guarantees, runbook | Identity |
| After a wait, no lookup or watch precedes the write, and no follower 5 s later. A wait for a lost write is refused | API | Features, identity |
| A history is true, and marks what it lacks | API | Features |
| A revert writes the rows of its version, or is refused across a gap | API | Features |
| `max-route-removal` refuses exactly the writes above its limit | Configuration | Features |
| A watch that resumes from a cursor misses nothing | API | Features |
| Hosts resolve by the stored rows; named ports; suspended rows are startable and never routed | Recipes | Features |
| Filters, splits and keys select alike on every server | Selection | Features |
| A follower undoes no stop, also across its restarts and changes of upstream | Followers | Followers, features |
| Both upgrades keep every row, drain and mute, while proxies serve | Runbook | Upgrade |

[`tests/soak/features`](../../tests/soak/features/README.md) is new. Its checker plants a violation of each of its 25 rules in every passing record, and has missed none.
The identity check plants 13, and the audit's unit tests one for each promise.

**Not checked here:** xDS, key rotation, access control and rate limits; a wait for a drain; the shares of keys and splits; `wait_seconds`; a real power loss; reverts of a machine's memory;
the return to an earlier release, which no test covers at all. The others have fault scripts or loads of their own.

## Runs

| Check | Seed | Agent | Result |
| --- | --- | --- | --- |
| Audit, 18 agents, all ten scenarios and 100 s of random faults | 34001 | 56894347 | **Failed:** P1 2,922 times and reboots 3,449 times, see 1 and 2. P3 was inconclusive for a write of 250,000 rows, which took 4.1 s |
| Audit, all but `faulty-peer` | 34001 | With K901's fix | **Failed:** availability once and no flaps 123 times, see 3 to 5. 26 million answers were right |
| The same | 34002 | aa3f6565, with the fixes of K900 and K901 | **Failed:** no flaps 257 times and P3 250 times, all as in 5 |
| Audit, `faulty-peer` on 6 agents | 34001, 34002 | As those two | Passed |
| Identity, 6, 4 and 4 episodes | 34002, 34001, 34002 | As the three audits | Passed |
| Followers, 4, 3 and 3 episodes | 34003, 34001, 34002 | The same | Passed |
| Features | 1 | 56894347 | **Failed:** K900 once, K901 in four reads, and 6 |
| Features | 2, 3 | 56894347 | Passed |
| Features | 34001 | With K901's fix | **Failed:** 6. The same record passes with the corrected rule |
| Features | 34002 | With both fixes | **Failed:** K902, five times |
| The whole command | 34003 | 5dbb872a, with K901's fix | **The audit failed:** P1 1,933 times and P2 84 times, see 7, and no flaps 17 times, see 8. The other six steps passed, and `features` reported K902 |

1. **An empty listing, not explained for certain.** 25 ms after it became ready without its table, an owner listed none of its own rows. Its own lookups lacked its probe for 0.2 s, and it had all rows later.
   By the code, an owner is hidden while its rows wait for a pass over their standings, and `Zroute-Missing-Owners` then names it. The audit did not read that header.
   Now it does, so a listing that is empty without it still fails. 26 restarts with 59,000 listings did not reproduce it.
2. **The audit's own fault.** The faulty peer stays a dead member, so every later disk loss leaves rows unverified, as documented. The checker does not model that member, and CI never combined the two. The command runs that scenario apart.
3. **Two wrong rules of the audit:** a 503 for a write that had waited 16 s for a stalled disk until SIGTERM, and 30 lost routes in a region that was both cut off and without internal traffic for 7.6 s.
   [Both are corrected](../test-changes/review-final-0.4.0.md#the-first-reviewers-own-changes).
4. **A time bound, untraced.** One table turned stale after 10 s at a tenth of its CPU time, while all seven peers of its region were restarting.
5. **Time bounds on a saturated host.** Routes became last known during or just after the overloads of 20,000 and 50,000 changes a second, while the host was 95 to 100% busy. That fits late stops (K93, K862). No answer was wrong.
6. **A wrong rule of the feature check.** A history entry of a row that becomes a conflict can have the content or the version of the other history.
7. **Writes that ended with all their copies.** For 13 s the three servers of one region were alone: one other region was cut off, and the third had crashed. 6.6 s after the heal, all three lost their tables and
   got old disks. The other regions still masked that owner, and no sampled row shows that they ever had those writes. That is a documented limit. The audit calls it a violation, since it assumes
   that a write of an unimpaired owner reaches the whole fleet. The rule is unchanged, because a wider excuse would weaken P1. The catch-up took over 5 s, at a load average above 100.
8. **Not traced.** 14 lost routes at the end of a cold start, during a cut and an outage within a region, while the host was 100% busy; and 3 later ones.

The first audit's offline check did not end within 9 minutes, since it judged each row of a bulk write anew. It now takes 9 s.

The manual said that under `max-route-removal` one route always passes. It is one route in each window, and a restart empties the window. The check follows the code.

## The final code

A second checker, who wrote none of the code, ran the whole command once on 82c5eb36 with the new seed 58271. It took 356 s.
No host was 95% busy at any time, but the hypervisor took 19% of the machine's CPU time. The processes had nice 0, in a scheduling group of nice 8.

**The command failed: the audit found nine route flaps, each under 1 s. The other six steps passed.** Beyond the documented limits and K902, no write was lost, no answer was wrong, and no time bound was missed.

| Step | Result |
| --- | --- |
| Audit, 18 agents | **Failed:** no flaps 9 times, see 9 and 10. P1 to P8 and its other rules held, over 26 million answers, with the limits of 11 and 12. Faulty peers are the next step's |
| Audit, `faulty-peer`; identity; followers | Passed |
| Features | Passed. It reported K902 53 times: reverts by actor that were refused after a clock step |
| Both upgrades | Passed, with every row kept |

| Time in the audit | Longest | Bound |
| --- | --- | --- |
| A small change to 99% of the watches, on a healthy network | 0.24 s | 2 s |
| A bulk change, likewise | 0.63 s | 2 s |
| From a death or cut to the last route | 9.6 s | 15 s |
| From the last heal to the last change of a digest | 4.2 s | 120 s |

Ten of 4.3 million lookups took over 5 ms, each because its thread had no core.

9. **Eight masks after a chain of faults, probably a wrong rule.** From 228.8 to 229.7 s, six servers of `iad` masked owners of their own region for 0.1 to 0.9 s. The answers were marked stale, and none of those owners counted as dead.
   All six had been paused from 221.1 to 225.0 s. Their region was cut off from 222.8 to 226.8 s, and had no internal traffic from 224.3 to 229.6 s. So they had no path for 5.6 s, and then only one through `syd`, whose own internal traffic failed at 227.1 s.
   The guarantees cover 4 s, and let an agent mask an owner whose stops are late. The audit compares each fault with 4 s, and does not add a pause to the isolation that follows it. The late stops themselves were not identified. The rule is unchanged.
10. **One mask, not traced.** `fra-5` masked the healthy `iad-3` for 0.3 s at 257.8 s, with stale answers. It had become ready 0.6 s earlier, after a crash of its region's host and a pause of 4 s during its start.
    `iad-3` had resumed its writes 3.2 s before, two more servers of `fra` were paused, and 50,000 rows were in transit. That fits a late stop, but the record does not prove one. It may be a real flap.
11. **32 acknowledged writes ended with all their copies, a documented limit.** Each was sent at most 0.3 s before a kill that destroyed its owner's disk and table: that of the whole fleet with all tables at 182 s, or that of all of `syd` at 299.5 s, at most 68 ms after the writes.
    They account for 124 findings of P1. The 182 of P2, 79 of P6 and 17 of own writes follow those two kills, and are limits too: older rows and stopped instances reappeared.
12. **Unverified rows, a documented limit.** `iad-4` listed its rows as unroutable 1,153 times, after the loss of its disk and table while `fra` was cut off.

## Upgrade from 0.3.0

`upgrade_under_load.py` has 7 servers in 3 regions with about 54,000 rows, 1,000 to 1,900 changes a second, a drain and a mute. Three servers run HAProxy with the configuration of 0.3.0, and its example proxy.
It follows each step of the runbook, with the commands that it prints. The machine has no systemd, so SIGTERM and a start, spread over 2.5 s, stand for `dpkg --configure`, and no socket stays open.
For the second fleet, each proxy is started anew on the new table or DNS address, and its client moves over.

| | Restart of all agents | Second fleet |
| --- | --- | --- |
| Runs, all passed | 6 | 5 |
| Lost or changed rows, drains and mutes | 0 | 0 |
| Failed requests, of 260,679 in all | 0 | 0 |
| Slowest request, on the busy machine | 0.7 s | 0.8 s |
| Last request to a stopped instance, after its stop | 2.2 s | 0.3 s |
| Slowest write, with its repetitions | 3.2 s | 1.1 s |
| From the first SIGTERM until all agents were ready | 3.0 to 3.4 s | |

In the first three runs of each, a proxy's own server also had an instance, which could have hidden a loss of the other routes. The later runs have none.

Each of its checks can fail. Without the replacement of all rows in step 2, it reports 33,188 missing rows, as does the runbook's comparison. With the restarts spread over 90 s, a stopped instance
is routed for 15 s. With 30 s and `--refuse-stale`, 258 requests fail. With 30 s alone it passes: stops take up to 5.9 s, and no request fails.
