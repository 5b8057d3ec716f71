# The baseline

Later versions are measured against commit `93c9bdd` ("Add the deterministic simulator"). The current lab drives the
baseline's agent through `--agent`, so that both sides have the same generator and the same checks.

```sh
git worktree add ../baseline 93c9bdd && (cd ../baseline && cargo build --release -p zroute)
cargo build --release -p zroute -p zroute-lab
target/release/zroute-lab run --agent "$PWD/../baseline/target/release/zroute" --lookup-nice=-10 \
    --nodes 70 --setup-seconds 40 --settle-seconds 20 \
    --phase idle:duration=5 --phase steady:duration=15 --phase steady:duration=15,loss=1
```

The defaults give 35 regions, 400,000 rows, 2,000 changes/s and 50,000 lookups/s on each node. Leave out `--agent` for
the current agent. The next two sections used a virtual machine with 32 AMD EPYC cores that ran nothing else, with data on
ext4. The two commits ran alternately, and each cell lists the three runs in order. A late lookup ended over 5 ms after
its scheduled time; a stalled call took over 5 ms itself.

## 70 nodes: the baseline against `737cb17`

The floor is 147.2 ms, so the target for the p99 is 184 ms. No check failed; P4 was inconclusive in each commit's third run.

| | Baseline, no loss | `737cb17`, no loss | Baseline, 1% loss | `737cb17`, 1% loss |
| --- | --- | --- | --- | --- |
| Propagation p99, ms | 153, 153, 153 | 153, 153, 153 | 271, 258, 262 | 255, 260, 277 |
| Worst region's p99 (bog), ms | 153, 153, 153 | 153, 153, 153 | 153, 153, 153 | 153, 153, 153 |
| Maximum, ms | 157, 157, 157 | 159, 160, 160 | 787, 655, 648 | 549, 888, 624 |
| Mean CPU, % of a core (the emulator adds 4) | 6.5, 6.5, 6.8 | 6.4, 6.5, 6.3 | 6.7, 6.1, 6.8 | 6.2, 6.5, 6.3 |
| Mean RSS, MiB | 60, 60, 60 | 64, 64, 63 | 61, 60, 60 | 64, 64, 63 |
| Cross-region kB per change | 9.1, 9.1, 9.1 | 9.1, 9.1, 9.1 | 9.3, 9.3, 9.3 | 9.3, 9.3, 9.3 |
| Lookup p99.99, ms (idle: 0.6 to 0.7) | 1.5, 1.3, 2.1 | 3.0, 1.6, 3.3 | 2.6, 1.4, 3.9 | 1.5, 2.0, 1.7 |
| Late lookups of 52.5 million (idle: 0) | 0, 0, 0 | 0, 0, 953 | 0, 0, 1,550 | 0, 0, 155 |
| Stalled calls | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Host busy % (idle: 13 to 14) | 37, 37, 38 | 35, 36, 35 | 38, 35, 38 | 35, 36, 35 |
| Steal % (idle: under 0.1) | 0.2, 0.3, 1.1 | 1.2, 0.3, 0.1 | 1.0, 0.0, 1.6 | 0.3, 0.2, 0.1 |

The later commit has no measurable gain under this load, and holds 3 to 4 MiB more. This load does not exercise cold
starts of large fleets, overload or faults.

Both commits miss the target at 1% loss: the p99 is 1.7 to 1.9 times the floor. With 70 nodes, 99% of the nodes means all
of them, so one repair anywhere delays the change; each region by itself stays at 153 ms or less. At 140 nodes one node may
be late, and the least disturbed runs below have 155 ms. The repairs came from regions of one server;
see [flooding.md](../design/flooding.md#regions-of-one-server).

## 140 nodes: the baseline against `66e1a6f`

This came first, with `--nodes 140`, on the guess that 32 cores would carry it. They did not: the hypervisor took 6 to 22%
of the CPU time, and one run of each commit had lookups 1 s late. The figures describe the host more than the commits.
The floor is 140.5 ms. All six runs failed the P4 check on stalled calls, and passed the others.

| | Baseline, no loss | `66e1a6f`, no loss | Baseline, 1% loss | `66e1a6f`, 1% loss |
| --- | --- | --- | --- | --- |
| Propagation p99, ms | 154, 170, 200 | 511, 155, 156 | 155, 163, 856 | 155, 175, 188 |
| Maximum, ms | 186, 231, 487 | 811, 167, 183 | 549, 544, 1,532 | 595, 562, 551 |
| Mean CPU, % of a core (the emulator adds 2) | 5.1, 4.8, 5.0 | 4.8, 4.9, 4.9 | 5.1, 4.9, 4.8 | 4.9, 4.7, 4.8 |
| Mean RSS, MiB | 70, 69, 71 | 70, 66, 67 | 70, 69, 71 | 70, 66, 67 |
| Cross-region kB per change | 9.3, 9.1, 9.2 | 9.0, 9.4, 9.3 | 9.6, 9.3, 8.4 | 9.6, 9.1, 9.3 |
| Late lookups, % (idle: at most 0.003) | 0.1, 1.2, 3.1 | 14.2, 0.1, 0.8 | 0.1, 1.6, 26.5 | 0.1, 5.4, 2.6 |
| Stalled calls (idle: 0) | 1, 3, 0 | 1, 0, 1 | 0, 2, 7 | 0, 14, 4 |
| Host busy % (idle: 29 to 33) | 62, 57, 61 | 57, 63, 61 | 62, 57, 58 | 62, 57, 57 |
| Steal % (idle: 2 to 8) | 12, 22, 12 | 18, 8, 14 | 13, 22, 18 | 6, 19, 21 |

## The baseline's first run, on five hosts

One run with 140 nodes on 5 hosts of 8 AMD EPYC cores. Clock offsets were corrected to within 1.4 ms. The plan ran with
`share` and `merge`, as [the lab's README](../../testing/zroute-lab/README.md#several-hosts) describes.

```sh
zroute-lab plan --nodes 140 --hosts HOSTS --output plan.json --setup-seconds 25 --phase idle:duration=8 \
    --phase steady:duration=20 --phase steady:duration=20,loss=1 --phase bulk-owner --phase bulk-spread
```

| Phase | p99, ms (floor 140.5) | Maximum, ms | The bulk change, s | Late lookups, % | Stalled calls | CPU % | Mean RSS, MiB | Busy % | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | | | | 0.02 | 0 | 0.5 | 66 | 31 | 7.6 |
| Steady | 183 | 303 | | 8.5 | 1 | 5.0 | 66 | 74 | 10.5 |
| 1% loss | 184 | 590 | | 7.8 | 2 | 5.1 | 66 | 75 | 8.4 |
| `bulk-owner` | 1,100 | 1,663 | 4.76 | 4.3 | 2 | 6.2 | 69 | 74 | 9.2 |
| Its recovery | 1,666 | 1,841 | | 18.5 | 18 | 12.0 | 75 | 93 | 5.5 |
| `bulk-spread` | 3,400 | 3,601 | 4.23 | 20.3 | 33 | 10.6 | 76 | 93 | 6.8 |
| Its recovery | 468 | 747 | | 6.8 | 0 | 5.5 | 76 | 75 | 12.1 |

A steady change cost 9.2 kB across regions, and the stop after the bulk write took 150 ms. The hosts were saturated in the
bulk phases. P3 failed in those phases, and P4 failed there and under the steady load. The final tables equalled the
acknowledged writes, and no route flapped. [fault-figures-0.1.0.md](fault-figures-0.1.0.md) has later bulk figures, on
smaller fleets that leave each agent more CPU.

## 9c117d9 against f5e51b2

The changes between them touch the splitting of datagrams, peering and the fetches after a heal. The 3,000-agent run was not repeated.
These are three alternating runs of each on one machine of 32 cores, with at most 0.5% steal.

```sh
zroute-lab run --nodes 56 --regions iad,sjc,gru,fra,sin,nrt,syd --phase idle:duration=2 --phase steady:duration=10 \
    --phase bulk-owner --phase bulk-spread --phase cut:duration=16,recovery=8
```

| | f5e51b2 | 9c117d9 |
| --- | --- | --- |
| Steady p99, ms (floor 140.5) | 155.0, 155.2, 155.0 | 155.2, 155.2, 155.0 |
| Steady CPU, % of a core | 4.4, 4.1, 4.4 | 4.2, 3.9, 4.2 |
| 100,000 rows of one owner, ms | 547, 410, 399 | 484, 393, 421 |
| The same over all owners, ms | 405, 402, 389 | 384, 392, 403 |
| Heal, s | 1.84, 1.60, 1.83 | 1.52, 1.32, 1.84 |
| P4 | Inconclusive twice, failed once with one call | Inconclusive |

No difference exceeds the noise, and no route flapped. An earlier comparison with 41d917f ran under 24 to 57% steal in five of six runs.
It gave 158 to 170 ms against 155 to 159, and 754 to 1,051 ms for one owner's rows against 447 to 835. P4 failed in those five runs.
