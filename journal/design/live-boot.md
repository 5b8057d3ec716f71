# The live boot, and one link for each process

## Problem

With writer ids, only rows of the boot in the owner's link record are routed. Records are ordered by a sequence that starts at the wall clock and jumps
in each conflict, so an ended process's record can win until the owner outbids it. The simulator showed both failures:

- At a heal, a dead replacement's record unrouted the live original. Seven tests of `concurrent_histories` failed.
- A node that resumed from a pause merged a later boot's writer, and kept routing the earlier boot's rows. That was 10 of the 18 failures in 9,500 seeds.

## Options

| Option | Result |
| --- | --- |
| Heartbeats name a process | Not built. A heartbeat is one byte, whose position names the member, so each restart would change its region's roster. The owner's answer already names its boot |
| The live boot is that of the causally last writer | Wrong. A replacement's writer is after all of an idle original's, although the original lives |
| A record names its predecessor | Wrong for the same case: the replacement did succeed the original, as far as it knew |
| A record names the last writer that it knew, and a confirmed owner gets 1 s to outbid a doubtful one | Chosen. It replaces the flag `has_history` |

A reboot still unroutes at once, since its first record is not established and knows the last writer. The cost is up to 1 s more of the earlier boot's routes, on a node that
has seen neither the death nor such a record, nor a write of the new boot.

The seven tests and the eight reported seeds then passed, as did two expected failures: K163, and K11 with one copy.

K483 needed one more rule. A node took "I saw the owner dead, and now its record has a new boot" as proof that no row runs. After a cut, the heartbeats of a
later process revived that record. The evidence now ends when the starting process itself is lost.

## Links

A node kept one connection for each name, and closed the other process's for 2 s. That process stayed fresh without any input (K520). Keeping both
links is less code than the rule that chose between them.

With all links kept, eight copies did worse at first: two still ran after 45 s, against 8 to 17 s before. A record named only the last process that it had outbid, and
processes that answered one record chose equal sequences, which peers never exchange. I fixed both together, so their shares are unknown. With a list of 16 and a jump that depends on the
process, all eight exit after 4.3 to 6.4 s, and in three of four runs the original lost no route. At a load average of 120 they took 11.9 s against the limit of 8, so that case stays open.

K471 was a count: six link maps were meant to take 2 s, but took 1.5 s with jitter, and less with several seeds. The name check now also measures the time.
