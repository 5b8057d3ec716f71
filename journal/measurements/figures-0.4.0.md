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
Of all samples, `protocol` had 43%, `api` 8.7%, `log` 4.8%, `checkpoint` 3.0% and `history` 2.2%. The last two threads are new since 0.3.0. No function had over 2.1%. The profile did not show the cause.
`d79b07fc` removed it: the batches of a busy owner's steady writes had gone by the bulk path.

## Series 2: 840c37ea, the final code

The hypervisor took at most 9% of the time. The ramp ended at 60,000/s and had 40 s to settle, so the flaps of series 1 under a greater overload were not tested again.
Delays are from the commit, and in parentheses from the scheduled write.

| | 0.3.0 | 840c37ea |
| --- | --- | --- |
| Mixed, 2,000/s: p99, ms | 156, 156, 156 | 148, 148, 148 |
| CPU, % | 5.8, 4.5, 4.8 | 5.7, 6.1, 5.6 |
| MiB | 69, 76, 76 | 82, 82, 78 |
| Bytes across regions per change | 1,636, 1,648, 1,648 | 933, 923, 935 |
| Mixed, 20,000/s: p99, ms | 160, 160, 160 | 150, 150, 150 |
| CPU, % | 25.1, 23.5, 24.4 | 26.0, 25.9, 25.8 |
| MiB | 74, 73, 73 | 85, 84, 85 |
| Bytes | 855, 886, 884 | 604, 603, 602 |
| 100,000 rows from one owner, ms | 510, 359, 380 (1,242, 933, 930) | 432, 411, 375 (951, 1,057, 919) |
| Other changes meanwhile | 256, 157, 175 | 166, 165, 154 |
| From all owners | 539, 424, 452 (571, 441, 471) | 491, 470, 464 (511, 492, 480) |
| Other changes meanwhile | 172, 163, 162 | 162, 158, 162 |
| New ids, 2,000/s: p99, ms | 156, 156, 156 | 148, 148, 148 |
| CPU, %; bytes | 5.5, 4.8, 5.2; 926 to 928 | 5.9, 5.7, 5.2; 740 to 743 |
| New ids, 20,000/s: p99, ms | 160, 160, 160 | 152, 152, 152 |
| CPU, % | 24.9, 23.1, 23.5 | 24.1, 23.9, 22.8 |
| Bytes | 614, 628, 627 | 436, 439, 441 |
| Ramp, p99 in ms at 30,000/s | 161, 164, 161 (168, 171, 166) | 152, 151, 151 (161, 157, 156) |
| 40,000/s | 163, 186, 161 (371, 195, 169) | 154, 154, 152 (167, 165, 161) |
| 50,000/s | 219, 283, 213 (634, 294, 233) | 187, 276, 163 (471, 454, 222) |
| 60,000/s | 323, 458, 342 (3,090, 1,067, 1,254) | 241, 434, 240 (2,113, 1,688, 1,433) |

| Rewrites | 93c9bdd | 840c37ea |
| --- | --- | --- |
| 2,000/s: p99, ms | 154, 154, 154 | 148, 148, 148 |
| CPU, %; MiB | 4.4, 4.6, 4.4; 57, 58, 57 | 5.8, 6.2, 5.7; 75 |
| Bytes | 1,455, 1,454, 1,458 | 1,036, 1,034, 1,044 |
| 20,000/s: p99, ms | 156, 156, 156 | 151, 151, 151 |
| CPU, % | 18.6, 19.1, 18.8 | 24.1, 25.2, 23.7 |
| Bytes | 972, 966, 975 | 521, 524, 528 |
| 100,000 rows from one owner, ms | 713, 795, 754 (1,352, 1,456, 1,341) | 411, 390, 340 (838, 917, 810) |
| From all owners | 443, 444, 436 (458, 457, 454) | 451, 456, 393 (462, 472, 408) |
| p99 at 40,000/s, ms | 157, 157, 156 (161, 161, 160) | 152, 152, 152 (160, 160, 158) |
| 60,000/s | 598, 478, 186 (668, 508, 269) | 224, 176, 174 (619, 410, 414) |

In all 24 fleets, no answer was wrong, no route flapped and the final tables were equal. One lookup of 0.3.0 stalled, which failed P4. That check was inconclusive in most other runs.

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

### One sitting: 840c37ea, Corrosion and etcd

On the development machine, with all other work stopped: zroute, etcd and Corrosion in that order, twice. zroute has the `release` profile, without LTO. Three rounds were planned for 15 minutes. The build
took three of them, and Corrosion's setup 66 s each time, against 1.5 s with 6 nodes. The time limit ended Corrosion's second run in its bulk change, and its kill never ran. No run had packet loss.

| | zroute | etcd | Corrosion |
| --- | --- | --- | --- |
| Warm-up, 3 s at 200/s: p99, ms | 142.3, 143.1 | 243, 257 | 1,307, 230 |
| 200/s: p50, ms | 68, 69 | 95, 95 | 208, 137 |
| p99; maximum | 142.3, 143.3; 154, 162 | 243.6, 244.8; 529, 594 | 439, 270; 670, 392 |
| Cores of the system; stolen | 5.9, 6.7; 0.6, 3.7 | 5.2, 5.4; 0.5, 0.3 | 18.1, 20.6; 7.5, 2.7 |
| kB per change; MiB per node | 20.4, 20.2; 76, 75 | 12.7, 12.7; 74, 74 | 143, 141; 271, 271 |
| 2,000/s: p50, ms | 76, 77 | 179, 178 | 35,521 |
| p99; maximum | 143.7, 145.3; 171, 177 | 569, 588; 1,264, 1,442 | 7,329 of 17,250 pairs unseen |
| Cores of the system; stolen | 15.9, 15.9; 1.8, 4.5 | 21.6, 22.0; 0.9, 0.1 | 20.4; 5.2 |
| kB per change | 6.7, 6.7 | 9.7, 9.8 | 84 during the load, 248 by the timeout |
| Ramp, p99 in ms at 500/s | | 295, 308 | 3,108, 1,956 |
| 1,000/s | | 333, 340 | |
| 2,000/s | | 479, 501 | |
| 4,000/s | 146, 149 | 5,847, 6,671 | |
| 8,000/s | 313, 512 | | |
| 16,000/s | 1,593, 2,091 | | |
| 100,000 rows, s | 2.28, 2.96 | 4.35, 4.13 | |
| Slowest lookup meanwhile, ms; 503 answers | 19, 40; 8, 16 | 166, 90; 0, 0 | |
| A death, s | 6.64, 6.55 | 4.88, 5.18 | |

- Each ramp's last step had 27 to 29 of the 32 cores busy or stolen. The harness and its emulator took 5 to 7 of them.
- etcd at 2,000/s varies widely between machines: 0.6 s here, and 3.8 s in the rehearsal. Corrosion at 200/s had 229 ms in an earlier sitting, and its worse run here is the one with 7.5 stolen cores.
- Corrosion's median at 2,000/s exceeds the timeout of 15 s because the pollers keep running during the harness's final checks, which a saturated fleet delays. So at least 42% of the pairs were unseen at the timeout.
- zroute costs more here than [0.2.0 did](figures-0.2.0.md#beside-corrosion-and-etcd): 5.9 cores against 3.6 at 200/s, and 2.3 s against 1.7 for the bulk change. The harness, the profile and the host differ too. With this harness, 0.3.0 took 4.4 to 4.6 cores beside 4.6 for `cff5ff3b`.
