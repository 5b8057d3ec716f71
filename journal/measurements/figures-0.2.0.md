# Figures of 0.2.0 and 0.3.0

`docs/performance.md` as it stood at 56894347, with the README's table of peers. The filters, hosts and waits are from early builds of 0.4.0.

Misses of a target are in bold. Unless a section says otherwise, its figures are from a virtual machine
with 32 AMD EPYC cores, on a host with other tenants.

## 3,000 agents

[The lab](../../testing/zroute-lab/README.md#figures) defines each figure. It ran 3,000 agents in 35 regions with 400,000 rows, 2,000 changes/s and 5,000
lookups/s on every node, and checked every answer and the final tables.

| | |
| --- | --- |
| Hosts | 80 virtual machines with 8 AMD EPYC cores, each with up to 38 agents. The hypervisor stole 3 to 17% of the worst one's time |
| Network | MTU 1500, through tunnels that use the hosts' cores. Delays between regions are emulated. The real delay is 1.1 ms one way (median) |
| Clocks | Corrected to within 1.2 ms per host |
| Sample | One change in 122: 54 to 1,692 changes for each phase, so a p99 is often the slowest sample |
| Runs | One, before the last fixes of 0.2.0 and all of 0.3.0. [The journal](testbed.md) has its commit and the other runs. **A later one on hosts with 52 to 70% steal had a steady p99 of 438 ms** |

```sh
zroute-lab plan --nodes 3000 --hosts HOSTS --lookup-rate 5000 --setup-seconds 55 --settle-seconds 15 --short-rows --seed 306 \
    --output plan.json --phase idle:duration=3 --phase steady:duration=12 --phase pause:region=iad,nodes=90%,recovery=8 \
    --phase pause:region=iad,level=0,recovery=5 --phase pause:region=iad,level=1,recovery=5 \
    --phase kill:nodes=10%,duration=10,recovery=16 --phase kill:region=fra,nodes=80%,duration=10,recovery=16 \
    --phase bulk-owner:duration=4,recovery=3 --phase bulk-spread:duration=4,recovery=5 \
    --phase overload:peak=10000,duration=6,recovery=5 --phase overload:peak=20000,duration=10,recovery=25
# Each host runs `share --lookup-nice=-10`.
```

Loss, long cuts, misbehaving owners and 4 million rows were last measured on release 0.1.0, on
[3,000 agents](figures-0.1.0.md) and on [small fleets](fault-figures-0.1.0.md).

### Propagation

Times are in ms, from the commit until 99% of the running nodes route by a change. A direct packet needs 141 ms, the floor.

| Condition | Target | p99 | Maximum to any node |
| --- | --- | --- | --- |
| Steady | 157 | 157 | 163 |
| 10,000 changes/s for 6 s | 211 | 165 | 217 |
| 20,000 changes/s for 10 s, with the busiest host's CPU at 92% | 211 | **2,055** | 10,975 |
| The stops among those | 2,000 | 1,256 | 3,961 |
| 270 of a region's 300 nodes paused for 4 s | 500 | 162 | 912 |
| The two nodes that link that region to the others paused | 500 | 170 | 174 |
| The nodes directly below those paused | 500 | 193 | 201 |
| 192 of a region's 240 nodes killed | 500 | 161 | 664 |
| 300 nodes of all regions killed | 213 | 191 | 910 |
| While the 270 resume, with their own catch-up | | 805 | 2,360 |
| While the 192 restart; the 300 | | 263; 557 | 2,540; 1,456 |
| During 100,000 rows from one owner | 211 | **479** | 772 |
| During 100,000 rows from all owners | 211 | **472** | 482 |

### Events

| Event, in seconds | Target | Measured |
| --- | --- | --- |
| Cold start of the fleet, with empty disks | 30 | 9.6 |
| 192 and 300 dead servers unroutable everywhere | 7 | 7.00 and **7.04** |
| Restart of those until ready, median | 3 | **7.6** and **3.1** |
| 100,000 rows from one owner to 99% of nodes | 1.4 | **2.2**, and 1.0 before the commit |
| That owner's next stop | | 0.14 |
| 100,000 rows from all owners to 99% of nodes | 1.4 | **2.8** |

A host's 38 agents receive a bulk change at once: 76 MB, through a tunnel that carried about 40 MB/s.

### Cost

| Steady load | Target | Measured | Release 0.1.0 on the same hosts |
| --- | --- | --- | --- |
| Mean CPU per node, percent of a core | 1.5 | **2.49**. Idle: 0.47. At 10,000 changes/s: 6.9 | 2.10. Idle: 0.36 |
| Busiest node | 9 | **15.8** | 15.8 |
| Mean resident memory, MiB | 48 | **62.9**. The largest, under overload: 105 | 62.6 |
| Cross-region kB per change | 5 | **9.4**. While nodes fail: 19 to 42 | 10.2 |

The busiest node is the owner with the most writes. [The journal](steady-cost.md) has the profile and the roofline.

### Promises in this run

No acknowledged write was lost, no version went backward, no stop was undone, no route flapped, no table was stale, and the
final tables were equal. **Both bulk changes broke the promise of 2 s for propagation,** as did 20,000 changes/s.

**The bound of 5 ms on lookups failed too.** Of 2.4 billion lookups, 0.2% ended over 5 ms after their scheduled time, and 16
calls took over 5 ms themselves, where [a control](../../testing/zroute-lab/README.md#slow-lookups-and-their-control) predicts 10. None of those blocked,
and one had a page fault or repeated a read. These hosts stop any code for milliseconds, so the bound needs dedicated cores to be shown.

## 10,000 agents

One run on 256 such hosts, with 1.3 million rows, 6,700 changes/s and 2,000 lookups/s on every node. Three hosts left no result.

```sh
zroute-lab plan --nodes 10000 --hosts HOSTS --base-port 5000 --spread-relays --rows 1300000 --short-rows --change-rate 6700 \
    --lookup-rate 2000 --load-start-seconds 52 --load-seconds 55 --setup-seconds 128 --settle-seconds 15 --seed 314 --output plan.json \
    --phase steady:duration=10 --phase malformed:duration=2 --phase kill:nodes=1%,duration=10,recovery=12 \
    --phase cut:region=syd,nodes=0,duration=9,recovery=10
# Each host runs `share --lookup-nice=-10 --launch-seconds 30`.
```

| | Target | Measured |
| --- | --- | --- |
| Steady p99 of 201 sampled changes, ms; the floor is 146 | 183 | **186** |
| Mean CPU and memory per node | | 5.4% of a core, 169 MiB |
| All ready, with the starts spread over 30 s | 30 s | **90 s**; half of the hosts after 49 s |
| p99 with 100 nodes killed | 500 ms | **617 ms** |
| Those unroutable everywhere; ready again, median | 7 s; 3 s | **8.4 s; 9.6 s** |
| Every change everywhere after a 9 s cut of 300 nodes | 10 s | **27.5 s** |

No answer was wrong, no version went backward and no stop was undone. **During the restart, one node got a change after 14 s, and some
nodes dropped routes to healthy servers.** The bound on lookups failed as above. The run ended before the cut region had caught up, so it does
not show equal final tables. [The journal](ten-thousand-agents.md) has what is known of the causes.

## Beside Corrosion and etcd

| | zroute | Corrosion | etcd |
| --- | --- | --- | --- |
| From a write until another node shows it, p99 at 200 changes/s | 141 ms | 229 ms | 240 ms |
| The same at 2,000 changes/s | 143 ms | † 27% unseen after 15 s | 1,835 ms, on 24 to 28 busy cores |
| The same with 1% packet loss | 143 ms | † 21% unseen | 889 ms |
| 100,000 changed rows on every node | 1.73 s | † over 15 s | 3.12 s |
| A death known everywhere | 6.9 s | 69 s | 4.8 s, with a 5 s lease |
| Cores in all, at 200 and 2,000 changes/s | 3.6 and 11.5 | 19.9 and † 25.3 | 4.3 and 22.4 |
| Memory per node | 56 MiB | 274 MiB | 73 MiB, without its servers |
| Cross-region kB per change, at 200 and 2,000 changes/s | 17.1 and 8.7 | 137 and † 163 | 12.7 and 10.3 |

† marks a saturated machine. A black-box harness, which was not yet part of this repository, ran
each system three times, and the cells are medians. zroute ran later than the others, on another machine of the same kind. Release
0.1.0 ran beside it there, and **was faster with 100,000 rows**, at 1.30 s; [the journal](peer-comparison.md#after-010) has both.

| | |
| --- | --- |
| Fleet | 70 nodes in 35 regions, each region a network namespace with emulated delay; 400,000 rows; data on tmpfs, so fsync is free |
| Load | Open-loop writes of one row at its owner, 10 s at each rate |
| Delay | From the scheduled write until another node shows it, over all such pairs. A direct packet needs 139 ms at p99 |
| zroute | Default settings. Its CPU time includes a watch of all rows on every node |
| Corrosion | `0d0dd7a6`, with Plumtree and batching. It is polled, which adds about 5 ms |
| etcd | 3.4.23 with three members. Each node has a cache with one watch, and a 5 s lease |

## Shared memory

`cargo run --release -p zroute-table --example benchmark` makes 50,000 picks/s from 400,000 rows of 3,000 owners. Figures are
medians of three runs on an idle machine.

| Operation | Cost |
| --- | --- |
| A pick among apps of Zipf popularity; of equal popularity; the latter in a bulk write (target: 200 ns) | **471**; **501**; **551** ns |
| Applying one change; rewriting 100,000 rows | 2.1 µs; 36 to 48 ms |

An uncached app costs two cache misses if it has one instance, and three otherwise. [The journal](interface-figures.md) has
the full tables of release 0.1.0, with 4 million rows and up to 16 threads, to which throughput is linear.

The first and the fourth of these were measured on an overloaded machine:

| Operation | Cost | Command |
| --- | --- | --- |
| A pick from C; from Go | 23 to 29 ns; 89 to **112** ns more than from Rust (target: 100) | `tests/library/run release -run none -bench Pick` |
| A pick with a filter, among 10 instances; among 100,000 | 0.8 µs; 1 µs if a tenth match, 2.5 ms if none does | `--example selection` |
| A pick with a key, among 250; among 100,000 in 35 regions; on one owner | 14 µs; 6 µs; 1.9 ms | The same |
| The worst of those while all its rows are rewritten | 0.45 s | The same |
| A host among a million: exact; by a wildcard (target: 500 ns) | 422; 476 ns | `--example hosts` |
| From a commit to the end of a wait for a route | 0.15 ms | The same |

## Lookups during bulk writes

`zroute-proxy-lab isolation --seconds 4 --agent-cores 8` sends 50,000 lookups/s to each interface at once, while the agent takes local,
remote and malformed bulk writes, watches and listings. Times count from the scheduled time. The controls are an empty loop, and
a server that sends constant bytes.

| 4.2 million lookups each | Over 5 ms | Maximum | Control: over 5 ms, maximum |
| --- | --- | --- | --- |
| Shared memory | 0 | 0.5 ms | 0, 0.6 ms |
| DNS | 0 | 4.6 ms | 3,117, 13 ms |
| HTTP | **126** | **8.6 ms** | 830, 9.5 ms |

Shared memory has a p99.99 of 44 to **251** µs (target: 50), and its control 42 to 369 µs. With 4 cores for the agent, HTTP and DNS
take up to **24** and **6.6 ms** with or without a peer's bulk writes, and **127** and **71 ms** during local ones with 16 watches.

## Large transactions

| Operation | Cost | Command |
| --- | --- | --- |
| Writing 100,000 rows, until the reply | 0.27 s | `POST /v1/transactions` |
| Receiving a row, from one owner; from 3,000 | 586 ns; 793 ns | `cargo run --release -p zroute-proto --example receiver` |
| A receiver's peak memory beside the table, for the largest transaction; for two at once | 54 MiB; 80 MiB | `cargo test -p zroute --test promises largest_transactions` |
| Its owner's, on a loaded machine | 117 MiB | `cargo test -p zroute --test promises is_committed_within` |
| That of an agent with a watch of the largest owner during a merge of 50 MB, on a loaded machine | 127 MiB | `cargo test -p zroute --test promises largest_owner_is_watched` |
| With two listings of that owner; with its Prometheus targets | 26 MiB; 19 MiB | `cargo test -p zroute --test promises large_listings` |
| An owner's, for a largest transaction whose rows have checks | 110 MiB | `cargo test -p zroute --test promises large_owners` |

These budgets add up, so several of them at once can need over 128 MiB. Each running check takes about 350 bytes plus its id and path.

## Cost of the fixes in 0.3.0

Medians of three alternating runs each of `zroute-lab run --nodes 70 --seed 404 --lookup-rate 5000 --phase steady:duration=10 --phase bulk-owner`, built without LTO.
None had a wrong answer or a flap. [The journal](checks-0.3.0.md) has the commit.

| At 2,000 changes/s | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Mean CPU of an agent, % of a core | 7.8 | 9.2 |
| Mean memory, MiB | 67 | 72 |
| Cross-region kB per change | 9.9 | 10.6 |

A write of 250,000 rows reaches 99% of 60 agents on one machine within 2.1 to 2.6 s, against 1.9 to 2.1 s on 0.2.0. Those are three alternating runs each of the audit's `largest-owner` scenario.

## Proxies

[`zroute-proxy-lab`](../../testing/zroute-proxy-lab/README.md) measured these: `health` on a busy machine, and the others on release
0.1.0. The load tests have 400,000 rows.

| Delay after the local table shows it, ms; worst of three rounds of `failover` | Library | gRPC 1.86 | Envoy 1.40 | HAProxy 2.6 | nginx 1.31 |
| --- | --- | --- | --- | --- | --- |
| An instance stops or its server dies | 0 | 16 | 23 | 431 | 1,380 |
| An app's first instance starts | 0 | 7 | 0 | 342 | 1,231 |

A change that closely follows two others of its app takes [up to 1 s](../../docs/xds.md#updates) to reach gRPC.

| Command | Measure | Result |
| --- | --- | --- |
| `lookups` | Throughput for the worst kind of app (target: 100,000/s a core) | HTTP **106,000/s** on two cores; DNS SRV **62,000/s** on one |
| `traffic` | The example proxy at 50,000 requests/s, through bulk writes and a pause and a kill of its agent | No failed request; median 0.34 ms, maximum 79 ms. A run on a starved host had **2.3 s** |
| `pushes` | From the table to 64 watches during bulk writes: median; maximum | 4.3 ms; 119 ms |
| `pushes` | The same for xDS, without endpoint metadata, which doubles the median of a large app | 17 ms; 42 ms |
| `health` | From a closed port until no server routes to it: median; maximum (target: 2.5 s) | 0.94 s; 1.41 s |
| `health` | The same if nothing answers | 1.72 s; 2.19 s |

## Simulated waits

`zroute-sim wait --nodes 3000 --start-seconds 12 --seconds 3` adds 100 [waits for a write](../../docs/api.md#waiting-for-a-write) a second to 2,000 changes a
second. These are simulated figures without CPU time, from one run. The longest round trip is 297 ms.

| | Without waits | With waits |
| --- | --- | --- |
| Wait: p50, p99, maximum (target: 545 ms) | | 296, 338, 342 ms |
| Propagation of changes: p99, maximum | 164, 172 ms | 164, 170 ms |
| Packets a second: mean node, busiest node | 438; 5,170 | 721; 7,000 |
| Traffic between regions | 18.0 MB/s | 21.1 MB/s |

## Simulated heal

[`zroute-sim heal`](../../testing/zroute-sim/README.md#heal-mode) ends a cut of the largest region, with 100 Mbit/s for each region. These
are simulated figures without CPU time, from one run each.

| | `--nodes 500 --rows 175000 --rate 1000 --seconds 10` | `--nodes 3000 --rows 6000 --rate 100 --seconds 5` |
| --- | --- | --- |
| Until every server has all missed rows and routes (target: 10 s) | 2.5 s | 2.2 s |
| Copies of each missed row into the region | 1.02 | 1.03 |
| Payload into the region and out of it | 5.9 and 17.0 MB | 1.5 and 2.1 MB |
| p99 of new changes meanwhile; a direct packet | 160 ms; 146 ms | **270 ms**, from the reconnection; 142 ms |
