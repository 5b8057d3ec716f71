# Suspicion: one rule for late and false deaths

[Heartbeats](heartbeats.md) have since replaced this design.

## Problem

Link records are issued only when links change, so an observer cannot tell an old record from a current one. Five special
cases had accumulated around that:

| Special case | Against |
| --- | --- |
| A link that is listed as silent expires after 5.5 s at each observer | Late deaths |
| An isolated node's whole map expires after 5.5 s | Late deaths |
| A death takes up to 2 s longer in heavy churn | False deaths |
| It takes 3 s longer on a node that has given up a datagram | False deaths |
| Neither delay applies after one of the two expiries | Late deaths |

Two of 100,000 seeds still broke P7, since every return of a stale chain restarted the delay. And at 3,000 nodes a region
unrouted a healthy server after a heal. A node published a paced link only once its neighbor had no chain at all, which left
1.5 s for that record to arrive.

## Options

| Option | Verdict |
| --- | --- |
| Refresh records periodically | 3,000 records every few seconds into every node, when idle |
| Ages in records, and a widest-path search for the last time at which each member was heard | Not built. An age says when a link fell silent. It does not say whether a record that lists the link as working is still current, which was the failing case |
| Dial a member before declaring it dead | Not built. A dead region would cause 800,000 handshakes |
| Confirm every member whose chain has broken by a query | Not built. Under overload, a late answer would turn each brief gap into a withdrawal of routes |
| Time the absence of a *working* chain for each member, and query only where the map cannot decide | Chosen. It needs no change to the wire format and no traffic in a steady state |

The time since the last working chain bounds a death from both sides. It is at least 4 s, which replaces both extra delays.
Routes end when there is no working chain and no sign of life for 7.5 s, which replaces both expiries.

A node publishes at once any working link to a neighbor that has no working chain. By induction along a path of links that
really work, the published map then has a working chain to every connected member, however records are paced. Only a delay of
over 4 s in the network can let a withdrawal win. In return, a link must be listed as silent within 2 s, or deaths would miss 7 s.

## What went wrong on the way

| Version | Failure | Change |
| --- | --- | --- |
| A chain settles in 2.5 s | 1 seed in 30,000: a path that opens for a moment and stays open one way keeps a link working for 3 s | 3.5 s |
| The suspicion begins when the observer notices | Seed 12631 still failed: the observer was itself paused for 4.7 s | Its stall counts |
| At most 3 s of that stall count, so that a pause of the observer and then one of the member are tolerated | 1 in 100,000: the observer was paused for 4.7 and 2.5 s, and then hung | 3.5 s. The two requirements nearly meet, and an observer that hangs 9.8 to 10.1 s after a death can still exceed 15 s |
| A chain settles during the observer's pause | 1 in 100,000: a stale chain was found just before a pause | The pause prolongs the settling |
| Signs of life are looked for only when a chain is found | With the longer settling, rolling pauses of 4 s unrouted a healthy server. The first guess was the counted stall, which was wrong | They are looked for in every pass |
| A timeout of 9 s | 1 in 100,000: the observer hung 9.9 s after the death, and its table stayed fresh for 5 s more | 7.5 s |
| The 4 s count from the last break of any chain | A witness that resumed restored an old chain for 0.6 s, and a death took 8 s | Chains of under 1 s do not count |
| The timeout also applies while a new chain settles | A pause of the observer and then of its only relay unrouted the members behind it. A further 1.2 s for the probe was not enough | It applies only while there is no working chain |
| Only an answer is a sign of life | No seed showed it. A node that ran for 20 ms every 2 s was unrouted in 9 of 10 positions, which the old rules tolerated: its answers were seconds late, or were lost with a replaced connection | A working link from an unsuspected member counts. That also saves the queries after a single pause or restart |

A script also found an older fault. A witness that ran for 0.3 s every 1.6 s got a new grace period after each stall, and never
withdrew a dead neighbor. An interrupted grace period is no longer renewed, except for a neighbor that is still sending hellos.

## Result

Simulated, one run of `zroute-sim scale --nodes 1000 --seconds 1` with the first version that landed: a server is unrouted in
6.6 s (6.5 before) and a cut region in 6.9 s (6.8), with no false death.

What remains unbounded is the beginning of a suspicion. If each node on the path to a dead server fails just before it would
have reported the next one's silence, each adds up to 1.5 s.

In the other direction, two pauses of 4 s with no time between them, of a node and its only neighbor, look like a death. They did before, too.

## A hung observer

A timeout of 7.5 s and 5 s of freshness after a hang leave only 2.5 s for a suspicion to begin. Seed 184423 needed 5.5 s: a one-way
cut, the death of the witness, and a cut of the next node. Seeds 344598 and 345180 failed P7 too, and pass with this fix.

| Option | Verdict |
| --- | --- |
| A shorter timeout | 3.5 s of the observer's pause and 4 s of the member's already fill it |
| A shorter freshness for every table | A pause of 4 s would make lookups stale |
| Backdate the renewals while a routed member is suspected | Chosen. A hung agent's table is stale at a fixed age of the oldest suspicion, and a running agent's never is |

With an age of 9.5 s, another observer in the same seed failed. With 9 s, a pause of 4 s at the end of an ordinary death made the
table stale, because renewals are up to 250 ms apart. It is 9.3 s.

The cost is larger than the simulator suggested. The audit of 9fabaf1 saw three tables turn stale in pauses of under 4 s, in one
run of 300 s (V12 in [independent-check.md](../measurements/independent-check.md)). Two of those nodes had unrouted the dead servers within 0.1 s of
their pause, so a renewal right after that might have spared them. That is not built. Neither is a deadline for each suspected owner in the
table, which would let readers unroute it themselves and would remove the conflict. The backdating stays meanwhile, since `Stale` is not a wrong answer.

In seed 329225, the witnesses were paused just before they would have noticed a one-way cut, and the observer just before their
records arrived. The 4 s before a death began when the observer resumed. The part of its pause beyond 2 s now counts, up to 1.5 s.
Counting short stalls would take that time from an overloaded node, which needs it most.

## CPU starvation

The audit saw a node that ran for 20 ms in every 200 call its table stale, and once be declared dead (V4 in
[independent-check.md](../measurements/independent-check.md)). In the simulator, neither the old rules nor the new ones change a route or a
table's freshness under that schedule, or under any other that was tried: pauses of 0.18 to 4 s, with 2 to 300 ms between them.

Real agents did not show it either. One of five agents in a region ran on that schedule for 40 s at 1,500 changes/s, on a core that it
shared with 0, 4, 16 and 48 busy loops. Its protocol thread never waited for more than 0.4 s, and no link was withdrawn.

A stale table needs that thread not to complete an iteration for 5 s. So no cause was found in the protocol, and it is unknown
whether the saturated machine of the audit denied the thread 25 turns in a row, or delayed the signal that resumes it.

## A cost after a pause

A node that resumes from a long pause now takes 4 s, not 1.5 s, to learn that a member died meanwhile, and its table is stale
until then. Without such a death it is fresh after 0.9 s in the simulator. The independent check saw 11 s when several owners
failed in turn, so that wait is now limited to 8 s.
