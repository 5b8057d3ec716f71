# Changes in columns

## Problem

On the testbed a host's tunnel limits a bulk change ([testbed.md](../measurements/testbed.md#what-limits-a-bulk-change)). zstd on rows took 20 bytes for
13 random ones, since each run of constant bytes between two random fields costs a match. A packed live change also carried its
checksum, and small bulk transactions were each compressed alone.

## Sizes

`cargo run --release -p zroute-proto --example compression` generates four kinds of rows, none of them the lab's. Bytes a row, for zstd on
rows and then for columns, with the same batches:

| Transactions × changes | Hexadecimal id, IPv6 | UUID, IPv4 | Pod name, IPv4 | Sequential |
| --- | --- | --- | --- | --- |
| 1 × 100,000 | 19.4, 15.5 | 25.6, 21.9 | 7.5, 5.3 | 3.7, 2.2 |
| 8 × 33 | 21.0, 16.9 | 27.4, 23.2 | 9.3, 7.0 | 5.4, 3.4 |
| 200 × 1 | 60.0, 38.7 | 69.1, 44.9 | 62.0, 41.9 | 43.5, 25.5 |
| 48 × 1 | 66.9, 48.2 | 75.9, 54.4 | 68.6, 51.8 | 49.8, 36.0 |
| 16 × 1 | 75.9, 62.2 | 85.3, 68.5 | 77.2, 67.7 | 60.0, 50.1 |
| One change without a pack, as batches below 6 KiB are sent | 115 | 125 | 130 | 102 |

The first kind has 15.2 random bytes. The price is CPU time. In one run on a loaded machine, a change in a pack of 200 took 0.9 µs to
compress and 0.34 µs to restore, against 0.4 and 0.16. A bulk row took 113 ns to compress, against 92.

## On 18 agents

Two regions on one machine with a load average of 40 on 32 cores, the lab's default rows, and three alternating runs. The times varied
fourfold on both sides and show nothing. Here and on 450 agents, the new code packed every live batch that exceeded a datagram.

| | `d9cbe52` | Columns |
| --- | --- | --- |
| Bytes across regions for a row from one owner | 26, 23, 26 | 20, 21, 20 |
| From all owners | 27, 26, 27 | 20, 21, 21 |
| For a change at 20,000/s, in two copies | 169, 107, 150 | 75, 81, 76 |
| At 2,000/s | 232, 226, 235 | 228, 225, 209 |
| Mean CPU at 2,000/s, % | 9.7, 8.4, 10.2 | 10.9, 10.1, 11.8 |

**A wrong guess:** that the saved packets would pay for packing small batches. The threshold is 6 KiB again; that was not timed.

## On 450 agents

Four regions on 12 hosts of 8 cores, with the lab's default rows, which have two more random bytes than the testbed's short ones. Two runs
of the new code, each with two changes of each kind:

| | First | Second |
| --- | --- | --- |
| Steal on the worst host | 37 to 43% | 14 to 28% |
| 100,000 rows from one owner, s | 2.43, 2.64 | 2.01, 1.78 |
| From all owners, s | 2.65, 3.09 | 2.48, 2.26 |
| Other changes meanwhile, p99, ms | 236 to 317 | 197 to 321 |
| 20,000/s for 4 s, p99, s; the busiest host | 2.2; 91% | 4.1; 90% |

**P3 is still broken there, and no run of the old code on these hosts exists.** Four runs were scheduled 60 s apart with one key and the
same ports, and took up to 74 s. So the old code's run, and one with fewer acknowledgements, met their predecessors' agents and failed in
setup. The first run's digests were equal, but one node's later listing differed. The next run had begun by then, which is the likely cause
and is not proved. The second run passed that check.

One sampled host received 40 to 50 MB/s in about 40,000 packets/s, and once twice that, with 4 to 48% of its CPU idle. Its packets
averaged over 1,000 bytes inward and 700 to 1,000 outward. **A wrong guess:** that acknowledgements are half of the packets.

The second run was meant to have QUIC's path MTU discovery, but its mean packet size equals the first's. So that was not in effect, and
its gain, at most 16% of the packets, is not measured.

## Not built

| Option | Why |
| --- | --- |
| A dictionary of owners and epochs for each link | Up to 6 of 39 bytes by estimate, but a lost datagram would make later ones unreadable |
| A smaller single change between regions | Most of those batches hold one or two changes, under 75 bytes of packet headers. 5 kB a change needs fewer copies or longer batches |
| Applying while the parts arrive | A node validates all of a transaction before it applies any |
| Snapshots in columns | Their entries have another layout. It would shorten heals |

## Found on the way

Other packet sizes changed one simulated restart from 1.1 to 2.1 s. An owner's answer was lost when a duplicate connection closed. The retry
after 600 ms found the query still valid, and waited another 600 ms. It now waits only until that query expires.
