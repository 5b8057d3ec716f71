# Continuous integration in 20 minutes

## Problem

`.ci/run` took 40 to 60 minutes on 32 cores, and stopped at its first failure. Its groups ran in turn, and each installed and compiled
again. `cargo run --release -- dev` took five to eight minutes, most of it in fat link-time optimization (LTO) on one core.

## Where the time goes

Measured one at a time, on 32 cores that other builds kept at a load of 20 to 70.

| Part | Wall time | CPU time | Limit |
| --- | --- | --- | --- |
| Build of the tests; of `release`; of three earlier releases | | 1,610 s; 660 s; 1,000 s | CPU |
| `cargo test --workspace` on 12 threads, with 600 seeds | 433 s | 1,790 s | Its test programs run in turn |
| 483 fault cases on 32 workers | 314 s, of 8,600 s in sum | 1,540 s | Sleep |
| Proxy lab, libraries, status page and three upgrades, in turn | 390 s | 520 s | Sleep |
| Three audits | 167 s | | Their schedule |
| Six `exclusive` cases | 311 s | | Three of them load 5 to 8 million rows on each agent |

## Options

| Option | Result |
| --- | --- |
| Everything at once | Not tried. Beside other builds one audit already left P3 inconclusive, and K40 took 2.7 s against its bound of 2 |
| Lanes of groups, each on cores of its own | Chosen. A group cannot starve another, and the sleeping groups overlap |
| `cargo nextest` | Not tried. It would overlap the test programs, but CI must run the README's command, and the other lanes take as long |
| Ordering the fault cases by duration | Not needed: the longest takes 76 s. It would also bring back a list that every change edits |
| One build for all tests | Rejected. The `release` build is the README's first command, and the fault scripts' thresholds were set without debug assertions |
| 4,800 seeds in `cargo test` | Rejected: 760 s of CPU time, or over 6 minutes on two cores. It runs 600 on any machine, and `.ci/run` the other 4,200 |
| `release` without LTO, and `dist` with it | Chosen. LTO saves an agent 3% of its CPU time ([steady-cost.md](../measurements/steady-cost.md)), which matters on a fleet and not in a demonstration |

## Cases that had failed under load

They ran twice on two cores beside 12 busy loops.

| Case | Result | Cause |
| --- | --- | --- |
| K112 | Failed twice | Envoy needs 8 s of CPU time to replace 5,100 clusters, and applies no stop meanwhile. With under a quarter of a core that exceeds the script's 35 s |
| K250 | `--start` failed once, with 3.2 s against 3 | The time includes nginx's start and 200 requests in turn. It takes 1 s with a core |
| K196 | Held | Not reproduced. The script allows 0.3 s after a recovery |

All three are now `timed`, with unchanged thresholds. That mark was given to the scripts with a threshold of a few seconds or less, and to those
that keep several cores busy. Two light cases, K35 and K192, went from `exclusive` to `timed`.

## Result

One run on a clean clone of d507f719, with the tools and the earlier releases cached, took 27 minutes. Other work kept the load at 90 to 140, so no
lane had its cores to itself. The sum of the parts above suggests 19 to 20 minutes on an idle machine, which this run does not show.

| Stage | Wall time | Result |
| --- | --- | --- |
| Builds and linters | 415 s, for 3,560 s of CPU time | Passed. Fuzzing ran at low priority and ended three minutes after the builds. It now has normal priority |
| Tests | 625 s, all of it `cargo test`. The other lanes took 494 and 357 s | One test expected an error that a fix had removed |
| `timed` cases; audits; the package | 118 s; 168 s; 32 s | Passed |
| `exclusive` cases | 259 s | K40 failed: a write took 3.1 s against 2, and an observer was stale for 5 s. The code of 0.3.0 had failed it too at a load of 70 |

`cargo build --release` took 97 s on a clean clone at a load of 52 to 64, for 756 s of CPU time. Its longest chain is `envoy-types` and then `zroute`.

## Second arrangement

An idle machine then took 22:15, with 10 busy cores on average.

| Limit | Change |
| --- | --- |
| Fuzzing ended after 319 s, and the builds after 190 s. `cargo fuzz` compiles with one codegen unit, which took 222 s | 16 units, clippy beside the build, and the three targets at once |
| `cargo test` took 512 s, of which the simulator's program took 248 s | The named scenarios have 6 cores of their own. The other programs take 264 s in turn, and the other lanes 340 s |
| The seeds took 154 s behind the fault scripts, and the package 30 s alone | All seeds run beside the package, on 30 cores |

Running the simulator at idle priority on all cores would save about 40 s more. It was not tried, because busy sibling threads slow the tests that have deadlines.

## On 8 cores

With under 24 cores every group ran in turn, which took 69 minutes for 256 core-minutes, and [K40 failed](../measurements/k40-on-8-cores.md).

| Option | Result |
| --- | --- |
| An archive of compiled dependencies, and concurrent builds | Chosen. With cached releases too, the builds take 5:28. They and the linters took 22 minutes |
| A persistent target directory instead | Not tried. It needs a lock between runs, and puts the programs in a home directory that the tests' other users cannot read |
| The simulator, clippy, rustdoc and `cargo install` under `SCHED_IDLE`, beside the tests | Chosen. Their 5,500 s of CPU time ended two minutes before the fault scripts. Those took 627 s for 651 tests, against 532 s before this release's cases |
| Fuzzing at idle priority too | Rejected. It runs for a fixed time, so it would try fewer inputs |
| The three groups of tests at once | Not tried. Beside other builds, `proxy-traffic` and K44 missed their limits |
| Moving K40 to a larger machine | Not needed, since its cause was in the agent |

A run of d9e69974 on a clean clone with warm caches took 42:50, with about 130 more fault cases and the upgrade from 0.4.0. Its tests passed. Only the saving of the archive failed,
because it ran beside the package's build, which changed the directory. It now runs last. No run with cold caches was timed on an idle machine; they add about 50 core-minutes.
