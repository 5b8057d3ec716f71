# Beside etcd

## Problem

The lab's figures come from zroute's own traces and emulator, so they cannot be compared with another product's. The
target is a p99 under 175 ms at 70 nodes and 2,000 changes/s, on at most half the CPU of the best peer. In earlier
measurements of Corrosion, chitchat and etcd, the best p99 at 200 changes/s was etcd's 243 ms, and none stayed under
600 ms at 2,000/s. etcd is also the only one of them that Debian packages.

## Method

A black-box harness, which is not part of this repository, ran both systems alternately, three times each, on one
otherwise idle virtual machine (32 AMD EPYC cores). zroute was commit `93c9bdd` with default settings.

| Part | Setting |
| --- | --- |
| Fleet | 70 nodes in the 35 regions of `data/regions.csv`, 400,000 rows, data on tmpfs |
| Network | A network namespace for each region, and a TUN device (MTU 1500) that delays by `data/rtt_ms.csv` |
| Load | Open-loop single-row writes over HTTP at the row's owner, even over owners, 12 to 15 s for each phase |
| Delay | From the scheduled submission to the event on another node's JSON Lines watch stream, over all (change, node) pairs |
| etcd | 3.4.23, three members in iad, ewr and ord. On each node, a small cache with one gRPC watch on the nearest member |
| zroute | `POST /v1/transactions` and `GET /v1/watch`. The row's `weight` carries the harness's version |
| CPU | All of the system's processes, including the serving of the watch streams |

This p99 is over pairs, and so is lower than the lab's, which is over each change's time to 99% of nodes.

## Results

The floor is 59 ms (p50) and 138 to 139 ms (p99). Every pair was seen. Three values are the three runs in order.

| Changes/s, loss | System | p50 ms | p99 ms | Maximum ms | Cores in all | Cross-region kB per change |
| --- | --- | --- | --- | --- | --- | --- |
| 200, 0% | zroute | 62 | 140.5, 140.8, 140.6 | 181, 190, 164 | 3.0, 3.4, 3.3 | 13.2 |
| | etcd | 95 | 243, 243, 243 | 512, 570, 513 | 4.5, 4.4, 4.4 | 12.6 |
| 200, 1% | zroute | 62 | 140.8, 140.8, 140.8 | 545, 632, 608 | 3.4, 3.4, 3.3 | 13.5 |
| | etcd | 103 | 430, 415, 424 | 1,029, 1,041, 1,114 | 4.0, 3.8, 4.0 | 12.5 |
| 2,000, 0% | zroute | 65 to 66 | **343.2**, 142.6, 142.5 | 767, 183, 199 | 10.9, 10.5, 10.2 | 8.5 |
| | etcd | 590 to 875 | 4,056, 5,429, 5,692 | 8,241, 8,982, 9,344 | 21.5, 21.6, 21.5 | 10.0 |
| 2,000, 1% | zroute | 65 | 142.9, 142.9, 142.7 | 654, 662, 700 | 10.8, 10.6, 10.3 | 8.6 |
| | etcd | 201 to 241 | 1,077, 1,157, 1,069 | 2,910, 3,923, 3,299 | 21.2, 21.3, 21.1 | 10.1 |

| | zroute | etcd |
| --- | --- | --- |
| Resident memory per node | 59 to 61 MiB | 74 MiB, and 1.0 GiB on the three servers together |
| 100,000 changed rows on every node | 1.50, 1.48, 1.39 s | 3.63, 3.80, 3.53 s |
| Loading 400,000 rows | 4.0, 4.6, 4.5 s; 246 MB across regions | 14.2, 13.8, 13.4 s; 1,802 MB |

## Reading

- The second and third runs meet the target, with 49% and 48% of etcd's CPU. The first misses both parts: 343 ms and 51%.
  In it the local acknowledgement of writes had a p99 of 278 ms against 4 ms in the others, so the time was lost before the
  commit, and the harness's emulator was over 1 ms late with 4,557 packets against 63 and 98. That suggests a stall of the
  virtual machine. The cause is unconfirmed.
- The margin on CPU is small. With 70 nodes in 35 regions most nodes are hubs, which is zroute's most expensive role: each
  sent about 1,650 cross-region packets a second and used 15% of a core.
- etcd at 2,000/s kept 27 of the 32 cores busy and was faster with loss than without, so the machine partly limited it.
  zroute's runs kept 15 to 17 busy, the emulator and the harness included.
- At 200/s zroute sends more bytes per change than etcd, because few changes share a packet and hellos count too.
- The maximum at 1% loss is a change that was lost on every link into a region and then repaired.
- Both had free fsync. A real disk adds one fsync before zroute's flood, and at least one to etcd's commit.

## After 0.1.0

The same harness ran both commits alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores. Both were built
with thin LTO, and each load lasted 10 s. Cells are the median and the range. Every pair was seen, and the emulator was never 10 ms late.

| | 8c60425, in the runs beside Corrosion and etcd | 8c60425 | 3e87041 |
| --- | --- | --- | --- |
| p99 at 200 changes/s, ms | 140 | 140.7 | 140.8 (140.7 to 140.9) |
| At 2,000/s | 142 | 142.8 (142.7 to 143.0) | 143.3 (143.2 to 143.4) |
| At 2,000/s with 1% loss | 142 | 142.9 (142.7 to 143.2) | 143.4 (143.3 to 143.5) |
| 100,000 rows from all owners on every node, s | 1.12 | 1.30 (1.17 to 1.31) | **1.73** (1.72 to 1.74) |
| Slowest HTTP lookup meanwhile, ms | 21 | 21 (14 to 27) | 15 (14 to 16) |
| Loading 400,000 rows, s | | 3.9 (3.9 to 4.3) | **4.9** (4.7 to 5.4) |
| A death known everywhere, s | 6.8 | 6.5 (6.4 to 6.6) | 6.9 (6.7 to 6.9) |
| Cores in all at 200/s | 3.2 | 3.3 (3.2 to 3.3) | 3.6 (3.4 to 3.7) |
| At 2,000/s | 11.1 | 11.8 (11.3 to 12.0) | 11.5 (11.2 to 11.9) |
| MiB per node at 200/s | 54 | 53 | 56 |
| Cross-region kB per change at 200/s; at 2,000/s | 14.9; 10.0 | 14.9; 10.0 | **17.1**; 8.7 |

The release repeats its earlier figures but for the bulk change, so the new column can stand beside the peers'. The bulk change is a third
slower than in the release, and took more CPU: 18 cores for 1.7 s against 15 for 1.3 s. The cause was not traced.
