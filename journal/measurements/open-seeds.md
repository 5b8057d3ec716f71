# Open seeds

Four of 320,000 new seeds failed at 1fbd7b2. Two are [fixed](#the-two-fixes), 141011147 and 140218553. No fix for the others has been tried. A model traced them with
`zroute-sim replay SEED --trace` and the source. Times are the trace's, in seconds. A replay ends at its violation, so none shows what follows.

| Seed | Checker | Cause |
| --- | --- | --- |
| 140314066 | Durability | A holder starts between the answers to an owner's holder query and its first table |
| 141011147 | Healthy routes | Deaths that were verified before a long pause still count after it |
| 140218553 | Healthy routes | A peer passes on an unverified death, and the receiver takes it as verified |
| 140726457 | Healthy routes | Corruption loses the queries and pages of a recovery, and each loss lengthens the next timeout |

## 140314066: a holder that starts 4 ms before the owner's first table

| Time | Event |
| --- | --- |
| 56.623 | n3 has started from an old backup. Its later rows are in the table of n2, which is down |
| 56.7248 | n0 and n4 answer its holder query with nothing new, and not provisionally |
| 56.7251 | n2 starts, and connects to n3 0.8 ms later. n3 sends it no holder query |
| 56.7282 | n4 has merged the rows, and 0.2 ms later so has n0 |
| 56.7294 | n3 turns fresh with revision 1 of k1 instead of 2, and routes an outdated revision of k4 |

**Cause.** This is the race that [recovery-gaps.md](../bugs/recovery/recovery-gaps.md#a-check-that-ended-with-the-epoch) left open: `settle_holder` makes an answer
final, and the member can fetch the rows afterwards. `list_possible_holders` also omits a neighbor that is not established or has no working path
in the link map. That the missing path excluded n2 is a guess.

No write is lost at that point, since three nodes hold the rows. [guarantees.md](../../docs/guarantees.md#disks) allows an owner to serve older rows
until it hears from a holder. The checker is stricter: it counts n0 as a settled holder, although n0 has had the rows for 1 ms.

**Fix.** Also query every neighbor whose hello has arrived, whatever the link map says. That would cover this seed, but not a holder that
connects only to others. To close the race, count only answers from members in the owner's new epoch, once any hub or neighbor knows of an
earlier process and a member is dead. The cost for restarts needs measuring.

## 141011147: deaths from before a long pause

| Time | Event |
| --- | --- |
| 8.9 | All agents are killed, and those of dfw restart. The agents of bom, n0 to n5, are down and then cut off |
| 17.5 | All of dfw is paused for 37 s. n9 has not yet opened an epoch |
| 29.7 | All of bom is ready |
| 54.765 | dfw resumes. n8 reads queued packets from bom and floods their link records, which reach n9 |
| 54.989 | n6 has new connections to n2 and n5 |
| 55.1133 | n8 reports that its link to n3, its last to bom, does not work |
| 55.1151 | n9 publishes a fresh table in which n0 is dead, 350 ms after it resumed |

**Cause.** `FailureDetector::handle_long_pause` treats only live members, so a death that was verified before the pause stays verified, and
`CatchUp::begin` does not await that member. `extend_catch_up` waits for a dead member only while it has a working path, or has been dead for under 3 s of
run time. The old link of n8 was that path, and the new links were not yet in the map. The newer records did not help, since
`revise_death` ignores an entry without `dead_for_ms`. The trace does not show the detector's state; that n9 had verified the deaths is
inferred from its 8.6 s of run time.

**Fix.** After a long pause, keep the map unsettled for `MAP_SETTLING_TIME` if a dead member has a newer link record without a death. That costs
nothing beside members that are really dead. The simpler rule, to make every death unverified again, would delay each resumption in a fleet with a dead member.

## 140218553: an unverified death from a peer's table

| Time | Event |
| --- | --- |
| 8.79 | n2 is paused, while n3, the only node of syd, is alive. n3 runs throughout |
| 13.823 | n0, n1 and n2 restart. Only n2 has a table |
| 13.8246 | n2 sends its restored entry of n3 with `dead_for_ms: 5747`. It is the first that n0 hears of n3 |
| 14.073 | The dial from n0 to n3 succeeds. n3 sees the connection at 14.198, so its hello is due at about 14.32 |
| 14.284 | n0 publishes a fresh table in which n3 is dead |

**Cause.** A restored member that was alive is `Unverified`, with a time of death equal to the last save of the table's state. The map entry has that time but
not the doubt, and `add_member` records a verified death. At 5.7 s it exceeds `MAP_SETTLING_TIME`, so `may_be_new` does not wait. The entry also removes
the address of n3 from `unknown_neighbors`, and two of three contacts satisfy `has_met_most_contacts`. That n2 held n3 as `Unverified` is inferred from `restore.rs`.

**Fix.** Mark an unverified death in `MapEntry`, and keep it unverified at the receiver. Without a change of the wire format: keep a
stored neighbor in `unknown_neighbors` until it is alive, not just known. That delays a restart by up to 3 s if a neighbor has died meanwhile.

## 140726457: a recovery under corruption

n3 has lost its disk, and only n4, which was paused until 21.6, holds its 1,600 or so lost versions. n4 masks n3 until n3 has recovered them. The
links of n0, n1 and n5 corrupt 10% of packets, and those of n1 another 14% until 29.8. Every query passes through n0 or n1.

| Time | Event |
| --- | --- |
| 21.856 | n3 sends its first `SnapshotQuery`. n0 rejects a message from n4 at 21.905, presumably the page |
| 25.894, 27.400 | Two messages of n3, presumably repeated queries, are corrupted on the first hop |
| 29.215 | The first page arrives, 7.4 s after the first query. The next query is corrupted on the first hop |
| 31.280 | The second page is corrupted on the last hop |
| 33.282 | It arrives, 4.1 s after its first query. So the next query has a timeout of 2 × 4.1 + 3 s, until 44.4 |
| 33.308 | That query is corrupted between n1 and n4. `MessageRejected` reaches only n1 |
| 35.3 to 41.4 | n3 ignores four `Ahead` reports of n4 |
| 42.000 | n4 has masked n3 for 20 s |

**Cause.** Three rules add up. `renew_recovery_request` measures a page's delay from the first query, so it takes losses for a slow path.
A rejection beyond the first hop does not reach the requester. And `release_recovery_request` only permits a repetition, which waits for the
holder's next `Ahead`, up to 2 s later.

**Fix.** Repeat a released request at once, to the same peer. Take no sample of the delay from a repeated query, as in Karn's algorithm, and
double the timeout on each expiry instead, so that the slow paths of `slow_recoveries.rs` still work. By estimate, either would have saved 5 s or more here.
The real transport authenticates packets and retransmits damaged ones, so this seed needs corruption in memory. A relay that restarts would probably cause the same wait.

## The two fixes

Both seeds had a node trust a death that nobody had checked recently.

| Seed | Change | Not chosen |
| --- | --- | --- |
| 140218553 | A map entry says whether its death is unverified, and a new member starts in that state | Waiting for stored neighbors, which misses every other member |
| 141011147 | A newer record without a death sets the member's dead time to zero, as it already did for a new member. The existing wait for new members then applies | A wait of its own after a long pause |

With only the new wire format, both seeds still fail, as do the tests in `bad_input/deaths.rs`. With the changes they pass.
A ready node that first hears of a member by an unverified death is incomplete until its next liveness update.

## The sweeps after those fixes

None of 120,000 new seeds from 150,000,000 failed at ec78753. At cd0d0f0, one of 300,000 from 151,000,000 did.

In seed 151114073, n9 does not show a write of n7 within 2 s. It is not traced. The fleet is one region of 13 nodes, and n7 sends an invalid
transaction. The seed fails at the same instant without the fixes.
