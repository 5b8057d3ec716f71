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

## Copies (K11)

The case of eight copies still failed in 3 of 8 runs, and one of those gave two fresh empty answers. These were two defects, and the planned fix addressed only the second.

**Slow exits.** The logs showed exits 2 s apart, which is the interval of anti-entropy. A record is flooded away from its origin, so a hub in another region never sends it to
a second process of that name, and two records must name each other before one exits. A node now sends a record directly to the neighbors that it displaces.

| Build | Runs at once | Last exit | Runs with a lost route |
| --- | --- | --- | --- |
| Before, at a load average of about 60 | 8 | 4.2 to 10.7 s | 1 |
| With both changes, at about 90 | 6 | 1.2 to 1.4 s | 0 |
| The final build | 6, twice | 0.9 to 1.2 s | 0 |

**Lost routes.** A copy that has written looks like a reboot whose first record was missed.

| Option | Result |
| --- | --- |
| Keep the live boot until its heartbeats are 2 s old | Not built. It delays each such reboot. A node beside a copy also never gets the original's heartbeats, since the copy's are newer |
| Wait for a heartbeat of the live boot that is later than the record | Not built. It takes a heartbeat's lag, and the record has unrouted the owner by then |
| The record has its process's uptime | Chosen. The last heartbeat of the live boot then proves that both have run at once, which no reboot does |
| With that, a list of the copies' boots | Failed with five copies. A copy's record can lose to another's before it is flooded, while its change still arrives. Now any copy suspends the rule for changes, as does a record of the live boot that has superseded one |

**A wrong route.** The uptime first also suspended the rule for changes. But the proof assumes that the observer's clock has run. In seed 31100238, with `--extra-faults suspension` on the tree of
`experiments/heads-in-heartbeats`, an observer resumed after 10 s, took a reboot for a copy, and routed the earlier boot's rows beside the new one's write. Only the live boot's own record suspends that rule now. The runs above precede this.

**What remains.** A change that arrives before that record hides the original. With five copies that have written, simulated sweeps first failed at seeds 24 and 51, about 5 s after the heal, and never with one copy before that. Those runs were not traced.
The time suggests a copy that outlasts the 5 s for which the live boot stays, or the 4.5 s of its summary, while its heartbeats hide the original's. The next thing to try is to count the
original's link records as evidence that it runs. `several_copies_that_have_written_across_a_cut_change_no_route_at_the_heal` is expected to fail.
