# A lazy checkpoint of all owners

**Problem.** A change was on one disk and in the peers' memory. With that disk and a reboot of the peers it was gone, also a stop
([K27](../bugs/identity/k27-every-copy-destroyed.md), [K89](../bugs/recovery/k89-incomplete-last-copy.md)). A reboot also fetched every row again.

**Decision.** Each node appends the transactions that it has applied to a file, and pages of an owner's unsaved rows after any other change. When those records
outgrow the rows, it starts a new file with all owners. The [protocol's README](../../crates/zroute-proto/README.md#checkpoint) has the rules.

## Options

Computed before the choice, from 135 bytes a row in the table, 70 encoded, 20 to 40 compressed, 0.5 µs to copy a row and 1.2 µs to insert one.
Small is 400,000 rows in 3,000 owners at 2,000 changes/s, and large is 5 million in 10,000 at 20,000.

| Design | Age | Disk, small; large | CPU, small; large | Load, large |
| --- | --- | --- | --- | --- |
| Image of the table's dirty pages, three for a change | 1 s | 24; 240 MB/s | 2; 20% | 0.5 s, and 3 s of validation |
| Whole image | 60 s | 0.9; 11 MB/s | 0.1; 1% | The same |
| Columns of each changed owner | 1 s | 5; 110 MB/s | 10; 220% | 6 s |
| The same in rotation | 200 s | 50; 600 kB/s | 0.1; 1.3% | 6 s |
| **Journal, with a rewrite in columns** | 1 s | 100 kB/s; 1 MB/s | 0.2; 2% | 6 to 12 s |

At these rates half or more of the owners change every second, so only a journal is both young and cheap. Only an image loads in 5 s. But the table has no
copy-on-write, so a consistent image stops the writer for the whole copy, and it ties the file to the table's layout. I chose the age over the load time.

## Measurements

Release builds on an idle machine with 32 virtual EPYC cores and ext4, three runs each.

`cargo run --release -p zroute-proto --example receiver -- checkpoint DIRECTORY OWNERS ROWS RATE` runs one receiver on a virtual clock for one cycle of rewrites, with uniform changes.

| | Small | Large |
| --- | --- | --- |
| Added to the protocol thread, % of a core | 0.14 to 0.25 | 0.5 to 2.3 |
| Compression, % of a core | 0.10 to 0.12 | 1.0 to 1.1 |
| Written | 97 kB/s in 1.5 syncs, or 8.4 GB a day | 940 kB/s in 9.6 syncs |
| One cycle | 171 s | 287 s |
| Size just after; just before a rewrite | 6.9; 15.7 MB | 92; 210 MB |
| Load just after a rewrite | 0.39 to 0.40 s | 7.9 to 8.1 s |
| Load just before one | 0.90 to 1.03 s | 16.7 to 19.1 s |

`zroute-lab run --nodes 35 --rows 60000 --lookup-rate 1000 --data-directory DIRECTORY --phase steady:duration=45`, alternately without and with it.
Every agent is a hub, and all share one file system.

| | Without | With |
| --- | --- | --- |
| Propagation p99; maximum, ms | 150.2 to 150.3; 155.5 | 150.2; 156.2 |
| Write p99, ms | 2.2 | 2.4 to 2.5 |
| CPU, % of a core | 9.8 to 10.3 | 10.9 to 11.1 |
| Resident, MiB | 32.4 to 32.5 | 34.7 |

The agents' added CPU is about three times the single receiver's, and is not traced. In a profile of three agents, the `checkpoint` thread took 0.26% of a core.

**The target of a reboot that is current in 5 s with 5 million rows is missed.** The load alone takes 8 to 19 s, during which the agent sends nothing. A fetch of
4 million rows from a neighbor took 14 s, so such a reboot saves the network's bytes and no time. I had guessed 1.2 µs for a row or change; it is 1.6 to 1.9, all on the
one thread that inserts. Next: drop superseded changes on the decoding thread, which makes every load the shorter one, and then build the tries in bulk.

A page costs a scan of its owner on the protocol thread, as when a peer fetches it. That was not measured for an owner of 250,000 rows.

## Why a checkpoint adds no member

Restoring its owners like those of a resumed table was the obvious way. But a backup would then count purged servers in quorums and flood them. So a replica
stays detached until the link map names its owner, and all rules of membership are unchanged.

One case needs a clock. A fleet purges a name, and a new server takes it. A month-old backup of any other node would then act as a late holder, and its deletes would put the
new rows in conflict. Without a clock that equals K27 with an empty disk, where the old rows must return. So pages expire by the wall clock. A clock that is ahead loses
only the checkpoint, and one that is behind admits a late holder.

## Listing a dead owner

A node may list an owner only if it has all that it has ever shown (K87). A clean shutdown records those dots.

After a crash it could do the same for a dead owner, by a record at the death. But that record must leave the disk before the node shows the owner's next change, so a
stalled disk would block the routes of a returning server. With a timeout, a listing could go backward. K87 stays open for crashes.

The record of a shutdown has the same weakness in a rarer form ([K760](../bugs/api/k760-snapshot-of-a-stopped-disk.md)): a snapshot of the disk, or a later process that cannot write, leaves it in place. So a peer's link record
of this node must still be that of the process which wrote it. What remains is a later process that no running peer has met. That is
the state of a node that never ran again, so no rule can tell them apart.

## What failed

| First version | Found by | Change |
| --- | --- | --- |
| A failed write kept all earlier files | `checkpoint_takes_space_of_log.py`: their remains left no space for even an empty checkpoint, for good | Earlier files give way |
| The simulator took any pending disk write of a clone as proof that it had joined | 13 of 426 seeds | It looks at the log |
