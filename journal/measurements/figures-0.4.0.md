# Figures of 0.4.0

Every run behind [docs/performance.md](../../docs/performance.md), but for [those on many hosts](where-the-time-goes.md). Each series had a new virtual machine with 32 AMD EPYC cores that ran nothing else,
on a host with other tenants. Values in one cell are the runs in order.

## One load for two releases

The lab's load changed after 0.3.0: a change of state now keeps the row's address and metadata, which favors deltas. So each release's own lab would
not compare like with like. The lab of 0.4.0 drives both, with `--agent`. 0.3.0 has its `release` profile and 0.4.0 `dist`; both mean fat LTO.

`93c9bdd` has an older table format, so it needs its own lab. For that comparison alone, the lab of 0.4.0 ran with `--short-rows`, and with `find_creation` and
`find_release` returning `generation` and `marks_stops` returning false. Every change then rewrites the address, weight and metadata, as in `93c9bdd`.

| Load | Flags beside those in performance.md |
| --- | --- |
| Mixed | |
| New ids | `--new-ids`, without the bulk phases |
| Ramp | `--agent-argument=--max-changes-per-second=1000000`, and for each rate `--phase steady:duration=4,rate=R --phase idle:duration=1` |
| Rewrites | The phases of Mixed and then a ramp, with that argument, in one fleet |

## Series 1: 00df00e4

The hypervisor took 26 to 43% of the time in the phases marked \*. The ramp had six rates up to 200,000/s, and 15 s to settle.

| | 0.3.0 | 00df00e4 |
| --- | --- | --- |
| Mixed, 2,000/s: p99, ms | 156, 156, 156 | 148, 149, 148 |
| CPU, %; MiB | 5.3, 5.2, 5.2; 69 | 5.8, 5.9, 5.7; 82 |
| Bytes across regions per change | 1,639, 1,646, 1,638 | 923, 899, 928 |
| Mixed, 20,000/s: p99, ms | 160, 160, 160 | 150, 183\*, 150 |
| CPU, % | 25.3, 24.5, 25.0 | 26.7, 22.2\*, 27.0 |
| Bytes | 880, 884, 878 | 599, 509\*, 605 |
| 100,000 rows from one owner, from the request, ms | 1,118, 937, 995 | 930, 1,420\*, 880 |
| From all owners | 568, 524, 517 | 496, 931\*, 492 |
| New ids, 20,000/s: p99, ms | 160, 159, 159 | 153, 172\*, 153 |
| CPU, % | 24.5, 23.6, 22.6 | 22.9, 22.7\*, 23.5 |
| Bytes | 620, 628, 628 | 440, 380\*, 433 |
| Ramp, p99 in ms at 40,000/s | 163, 163, 164 | 331, 1,346\*, 1,262 |
| 60,000/s | 233, 890, 214 | 3,036, 3,723\*, 1,648 |
| 80,000/s | 1,084, 9,170\*, 720 | 9,026, 17,444\*, 5,377 |
| 100,000/s | 6,926, 8,991\*, 2,689 | 15,004, 27,004\*, 21,709 |
| Equal digests within 15 s of the ramp | No, no, yes | No, no, no |
| Route flaps in the ramp | 0, 0, 0 | 4,645, 11,139, 5,643 |
| Stale tables in the ramp | 0, 0, 0 | 2,206, 2,266, 2,046 |

| Rewrites | 93c9bdd | 00df00e4 |
| --- | --- | --- |
| 2,000/s: p99, ms | 154, 154, 154 | 148, 148, 148 |
| CPU, %; MiB | 4.3, 4.8, 3.9; 57 to 58 | 5.5, 5.6, 5.8; 75 |
| 20,000/s: p99, ms | 156, 164\*, 156 | 150, 151, 150 |
| CPU, % | 19.2, 17.8\*, 17.9 | 25.3, 25.7, 25.9 |
| Bytes | 961, 699\*, 979 | 522, 524, 524 |
| 100,000 rows from one owner; from all, ms | 1,606, 1,776\*, 1,470; 451, 813\*, 474 | 806, 915, 795; 414, 504, 509 |
| p99 at 40,000/s, ms | 183, 266\*, 157 | 257, 356, 205 |
| 60,000/s | 439, 1,751\*, 310 | 1,182, 1,256, 1,580 |
| 100,000/s | 2,108, 4,717\*, 1,403 | 3,230, 5,969, 3,561 |

No check failed under Mixed or New ids. P3 failed in every ramp, P4 in some, and 00df00e4 had flaps or stale tables in two runs of Rewrites. No answer was wrong. **P1 failed in the third ramp of 00df00e4,** with 200 rows.
The lab lists the final tables even if they have not converged. Two more ramps on `b4cdbd1c`, of 5 s each at 60,000 to 200,000/s, tested that explanation: with 10 s to settle P1 and P8 failed, and with 70 s both passed, after 37 s.

### Why 40,000/s no longer holds

Five more runs of `b4cdbd1c` with the `release` profile had a p99 of 159 to 187 ms at 30,000/s (four of them) and 282 to 3,039 ms at 40,000/s. Three passed `--tuning` values that turned out to be the defaults, so they are only repeats, and a sixth did not start.
The machine was 69 to 77% busy, and no agent used over 71% of a core. At 40,000/s the `protocol` threads computed for 21% of the time and waited for a core as long.
Of all samples, `protocol` had 43%, `api` 8.7%, `log` 4.8%, `checkpoint` 3.0% and `history` 2.2%. The last two threads are new since 0.3.0. No function had over 2.1%. The cause was not found.

## Interfaces: cff5ff3b

One run each with the `release` profile; performance.md has the results. The host's three dependent loads took 1,012 ns, and a pick 842 ns, so the pick is not comparable with the 471 and 567 ns of other hosts.
`zroute-stress` with its README's command gave 15.4, 14.2 and 14.9 µs a change at the hub, and 4.6, 4.8 and 5.0 µs at the leaf. `failover` ran on `b811d907` at a load average of 46.
One owner's write rate, and a million inserts with their deletes, were not measured again.

## Beside Corrosion and etcd

The harness is now `testing/zroute-peerbench`. Unlike its predecessor, it has the emulator in its own process, opens the writers' connections before a phase, uses the lab's
distribution of nodes over regions, and talks to etcd without `etcd-client`.

### Rehearsal: 00df00e4 and etcd, one run each

| | zroute | etcd |
| --- | --- | --- |
| p99 at 200/s; 2,000/s, ms | 142; 144 | 243; 3,816 |
| Cores | 4.7; 13.7 | 4.6; 21.5 |
| kB per change | 20.7; 7.2 | 12.7; 10.2 |
| Ramp, p99 in ms | 4,000/s: 145. 8,000: 629. 16,000: 1,570 | 500/s: 276. 1,000: 331. 2,000: 2,347 |
| 100,000 rows; a death, s | 2.16; 6.8 | 3.88; 4.9 |

**Some HTTP lookups got 503 `stale` during zroute's bulk change.** The first guess was a regression, but two fleets of each release with two bulk changes each had 60 and 33 such answers on 0.3.0, and 55 and 61 on `cff5ff3b`.
Those changes took 2.11 to 2.36 s and 2.06 to 2.33 s. The examples were all of the smallest apps, and some logs name masked owners. That fits the stale empty answer of an incomplete table, since the change stops a quarter of all rows.
Why an owner is masked within 2 s was not traced.
