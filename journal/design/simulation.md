# Simulation

## Problem

The rules for membership, restart, quarantine and purge had never been modelled, and the merge rule only in isolation.
The simulator runs all of them together, with checkers that know only the clients' history and the true faults.

## Counterexamples

Most have a script in `testing/zroute-sim/tests/simulation/regressions/`. The first 18 scripts were run on the
protocol as it was before these fixes, and all fail there. Rates are from the sweep that first showed the fault.

### Wrong answers

| Symptom | Cause | Fix |
| --- | --- | --- |
| One version named two values (1 seed in 6,000) | The versions of a failed log write were assigned again, on the grounds that they never left the node. A backup had copied the file with the failed write | A failure ends the epoch. Recovery also keeps a row in doubt whose key the peer holds, or the restored failed write would have taken an acknowledged row with it |
| None; found by reading that trace | A repeated write takes no version, so it was acknowledged at once while the file could still hold a failed write of the same key | After a failure every write waits for the new file |
| An owner routed by some nodes and not by others, for good (3 in 10,000) | A drain that the owner's disk had lost survived in peers' memory, and nothing carried it back | Peers tell the owner in each round of anti-entropy |
| An empty disk started with an empty table beside peers that held its rows | The query overtook the hello that makes the link work, so the answer had no route. After 3 s the start went on. With that fixed, the answer was lost on a duplicate connection that closed | Answer on the link anyway, retry when it closes, and wait 10 s |
| Rows from before a reboot were routed (1 in 30,000) | Recovery merged a later epoch of the current boot, and so overwrote the only record that the log was of another boot | Raise the minimum routable version before the merge |
| An old disk was served as fresh after the check of the hubs below had landed | Its first neighbor had just resumed from a pause and knew no live member, so there was no hub to ask | Wait up to 3 s for half of the stored addresses to be alive |
| A healthy node was declared dead 3 s into a one-way cut | It stopped needing its silent links and said so. Its neighbors still heard it, so they closed the links in good order, which withdraws at once | A silent link is reported as needed |
| The same, with every hub just resumed from a pause | Their stale answers counted, and the node that held the rows was no hub in their stale map | A node answers only once it has caught up. This one has no script |
| Nodes differed on a dead owner for good | One side had purged a removed member that lived on across a partition | A later record revises the time of death and undoes the purge |

The independent audit on real processes found three more that 50,000 seeds had missed. Each needed a change here first:

| Symptom | Why the simulator missed it | Fix |
| --- | --- | --- |
| An empty disk recovered from one stale neighbor and served that as fresh | The checkers excused any row that a disk had lost, even if a healthy node held it. With a rule for the first table: 4 seeds in 2,800 | Ask the hubs of every region before the first epoch; see below |
| Rows of the current boot stayed unroutable after a late recovery | It takes a backup, a reboot, a write, a disk loss and a start among stale nodes, in that order. Independent faults never lined up, and five keys were rewritten too often. With a compound fault and a rarely written key: 8 in 2,800 | The minimum routable version is the end of the known versions, not the start of the epoch |
| A restarted hub published its table without other regions | The checker waited 20 s after a restart. With a rule for the first table: 1 in 15,000 | The region's chains to the others had led through the hub's own previous links, so it took them for dead. It now waits for members that its neighbor calls alive |

Options for the first of these:

| Option | Verdict |
| --- | --- |
| Add "what I hold of you" to every head answer | Parents merge head queries, so an answer no longer has one recipient |
| Ask every member at every start | 9 million routed messages in a restart of 3,000 nodes |
| Flood the epoch and wait for objections | Silence proves nothing just after a heal, which is the case that failed |
| Ask two hubs per region, and every member only if one is ahead | Chosen: about 70 messages and one round trip per restart, and none for a new name |

### Late deaths

The promise counts from the confirmation of a death. The checker counts from the death itself, and failed 1 seed in 800.
All causes were old news that looked new.

| Cause | Fix |
| --- | --- |
| A witness was cut off before its withdrawal arrived, so its last record stood for another 5 s, and so on along a chain | A link that is listed as silent expires after 5.5 s at each observer |
| A witness resumed from a pause and took buffered hellos for new ones | Date them by the sender's clock |
| A node that was paused before its first epoch kept the confirmations from before the pause | Confirm again in every phase |
| The extra 3 s before a death on a node that has lost datagrams came on top of those timeouts | No extra delay after a timeout. Deducting only the node's own pause fixed one of the two seeds. This one has no script |
| A flapping uplink passed one hello every 4 s and never a link record | An isolated node's map expires unless it is compared with a neighbor's |

The first, fourth and fifth of these fixes have since been replaced by one rule; see [suspicion.md](suspicion.md).

Two designs were rejected. A timeout on "no chain of working links" declares a false death when observer and owner flap out
of phase; a timeout per link does not. Dating every hello by its echo would also bound deaths on paths with seconds of
delay, but charges a starved neighbor's lateness twice, and overload is the more common fault.

### Slow propagation and storms

| Symptom | Cause | Fix |
| --- | --- | --- |
| An invalid transaction was never voided | One rate limit covered the reports to all owners, and a dropped report was not repeated | A timer reports all quarantines until they are voided |
| A change took over 10 s after a connection reset | An owner's last change leaves no gap, and a hub's random anti-entropy rarely picked the one region that had it | Hubs offer their region's versions on a new link and after a fetch |
| A region's 10 Mbit/s uplink was full for 10 s after a reset or restart of 70 to 87 nodes | A closed connection widened the search like a silent neighbor, every node without a link dialed six random contacts at once, and restarted nodes gathered links while they waited. Each link cost records, and the delay made more links silent | Redial first, search after 300 ms, and dial no further live members. A reset of 120 links cost 294 dials after the first of these changes, and at most 180 after the second |
| A healthy owner stayed masked for 20 s under 13% corruption | A head answer crosses six hops, and was retried every 2.4 s | No backoff for up to 8 owners. That still failed its own regression test after an unrelated change, so a rejected message now also repeats the open queries at once |
| After a heal, up to twice the missed rows crossed into a region | The nodes that had found the other side fetched over those links too | They ask their parent first. Over 14 seeds of a 270 kB heal, a region of 14 nodes then received 1.08 to 1.33 times the bytes of a region of one, and once 1.77 times: a duplicate connection closed with replies in flight. That was measured before the last part of the fix, and that cause remains |
| A cold start of 3,000 nodes exceeded a link's budget for messages | Inferred from the code, not from a trace: joiners with no parent yet sent their own head queries through a seed, 120 kB of answers each | A starting node waits for a parent or for becoming a hub |
| A node with an empty disk was never found while the seeds were down | Restarted nodes stored only live members, and stopped dialing them once they had met one | Store dead members too, and keep dialing unknown addresses |

## Rules of the simulator that were wrong

| Rule | Why it was wrong | Replacement |
| --- | --- | --- |
| P3 judged writes from before the fleet last converged | Convergence erases the record of faults, so a write that a cut had delayed or a disk had lost looked late | Drop them. All nodes agreed before their limit |
| P7 counted an owner as dead for an observer while no path joined them at one instant | The owner was alive, and the observer had heard so through a node that met both in turn, over a one-way path, or over two directions that were open in turn | Count from the last moment of which the observer can have heard |
| P7 ignored injected delays of up to 3 s per hop | No protocol can outrun its packets | Add three times the delay, if it is above 300 ms |
| P4 and P8 expected a node with an empty disk to join with no live seed | Nobody had its address, and it had nobody's | Leave out exactly such nodes |
| P8 required agreement during a purge | Each node purges by its own clock | A purge restarts the 2 minutes |
| P6 took a row that the disk had lost for a delete that the node had seen | The delete had never been committed | Forget the row under the same rule as a stop. It no longer forgets rows whenever an owner is masked, which is stricter |
| P2 required the version under which a row was restated to survive a disk loss | The revision was older than the backup, and its new version was not | Excuse the version, not the revision, if it first appeared in the lost period |
| The network drew all retransmissions of a segment when it was first sent | At 50% loss and 2 s of delay, a channel stayed blocked for 20 s after both faults had ended | Above 300 ms of added delay, each retransmission meets the conditions of its own time |

## The last failures in 100,000 seeds

At commit 7c9d412, six of seeds 0 to 99,999 failed. Each was traced on that build, and has a script that fails there.

| Seed | Violation | Cause | Fix |
| --- | --- | --- | --- |
| 12631, 57391 | P7 | Old records of paused or cut-off nodes kept a chain to the dead server, and each return restarted the observer's delay. The scripts reproduce that mechanism, not the extra delay on a lossy node in 57391 | [suspicion.md](suspicion.md) |
| 66912 | A first table lacked a healthy owner | Four nodes were paused 80 ms into their start, and the pause counted as 10 s of waiting for the fleet | All timeouts of a start run on a clock that excludes stalls |
| 68991 | A healthy owner was masked | A node with an empty disk found the owner 50 ms into its catch-up. Only restarted nodes waited for such owners | All nodes do |
| 86260 | A false death | A region split, and the one node of a part that had become a hub restarted before it had stored its new neighbors. The others had one uplink, and so waited 5 s before becoming hubs | They wait 0.7 s if only silent links lead out of the region |
| 84538 | P8 | An owner started from an old disk and died for good. A replica that was ahead kept rows that nobody else could take | See below |

Every change reshuffles the seeds, and each further sweep found one to three failures. The late deaths are in suspicion.md. The others:

| Violation | Cause | Fix |
| --- | --- | --- |
| A healthy owner was masked | An empty disk had joined through nodes that never knew its name, so it did not ask the holders, and nothing repeated a lost request for its rows | It asks them once any peer is ahead of its disk. Two attempts at a script passed on the old build too, so it has none |
| Seed 68991 again | The owner's record had arrived, and no chain to it yet. Only restarted nodes waited for such members | New nodes do too, outside a cold start. Without that exception, a cold start of 600 simulated nodes took 7.0 s instead of 5.2 |
| P1 | The whole fleet stopped 2 ms after an owner had published recovered rows, before their checkpoint was on disk | The first table waits up to 3 s for it. Rows that are recovered later are still shown before they are saved |
| A start took over 20 s | A node left a fetch to its parent, whose next hop was that node. Each told the other to wait, 12 times, over a path with 1 s of delay | A node that an uplink has asked fetches over its own link. This one has no script |
| The same | With 3 s of delay on all paths but one, 10 s of waiting for holders was followed by 8 s timeouts that each late answer restarted | From 17 s after meeting a ready neighbor, 1 s without progress ends the wait |

Options for a replica that is ahead of a dead owner:

| Option | Verdict |
| --- | --- |
| Drop the lost versions | The owner may return. An acknowledged write would be gone, and a stop that this node has seen undone |
| Spread them to the other replicas | Only the owner has the tombstones that tell which lost rows were deleted since, and all replicas of an epoch must have the same versions below it |
| Leave such owners out of the digest | The other nodes do not know that there is a dispute |
| Save the state outside the table, follow the later epoch, and restore it on the owner's return | Chosen. The owner stays masked on that node, so nothing goes backward |

## Seeds from 100,000

At commit f564040, seeds 0 to 99,999 all passed. Those seeds had guided the fixes, and most of a scenario survives a change of
the protocol, so that understated the rate: five of the next 100,000 failed. Three of them were guessed to be faults of the
checkers. That was right for one. Seeds 300,000 to 359,999 then gave six more failures at 5e78baa, and later
sweeps two more that are fixed here. Each fix has a script that fails without it.

| Seed | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 138021 | P1 | An owner recovered a corrupt log from a peer while its disk was stalled, and served after 3 s. It was killed during the stall, and every holder restarted. The checker required every row that an owner had shown to last | The checker: it excuses a lost revision if no log write could succeed from its first appearance until the process ended. Masking the owner's rows until they are saved would let a stalled disk change routes |
| 165008 | P5 | An owner with an empty disk replaced its rows. It knew none to delete, so only its log's tombstone floor recorded the replacement. An older backup then brought deleted rows back on every node. Wrong guess: the owner could not have known | The first replacement after a start deletes an unused id if it has no other delete. Peers then hold a version without a row, and the existing rule for rows in doubt applies. Sending the floor to peers would have changed the wire and every replica |
| 191315, 192753 | Availability | The seeds of an empty disk were down or cut off, and three connected nodes that had its address did not dial it for 18 s. Each probe drew one of about 15 dead members at random. Wrong guess: nobody could reach it | Each node probes in rotation, in an order of its own |
| 309554 | Healthy routes | Three hops with 2.1 s of delay each made a round trip of 13 s, and a head query was forgotten after 10 s. Every answer was discarded | Queries are kept for 30 s. The first script, with 11.6 s, passed without the fix, since expiry runs only periodically |
| 324613 | P2 | A failed write took effect at a restart, below an epoch that peers had already entered. After one disk loss, the owner recovered first from a peer in that epoch, took the epoch as its tombstone floor, and dropped the write's rows | The floor is the end of the versions that may be deletes, if that is lower |
| 336710 | Healthy routes | Three nodes resumed after the fleet had purged them. Those still starting dialed no contact that counted as alive, which an unreachable one does for 4 s, and published their tables as it died | They dial contacts that are unreachable |
| 468053 | Availability | A whole region restarted while another had 1.5 s of delay and 20% loss. The 17 s limit of a start counted from the first ready neighbor, and every neighbor was starting | It also counts from the first answer of an owner |
| 530061 | P8 | One node quarantined a transaction, another got a valid copy in a snapshot, and the owner died before it voided the versions. The first node refused the other's snapshots for good | A dead owner's quarantine blocks no valid snapshot |
| 128130 | Healthy routes | Link records filled an uplink; see [region-outage.md](../bugs/membership/region-outage.md) | |
| 184423, 329225 | P7 | Hung or paused observers; see [suspicion.md](suspicion.md). In 344598 and 345180 the observer was paused at the verdict too. They pass since those fixes, and were not traced further | |

The rotation changed every history, and two scripted tests then failed. Both had passed by luck:

- A pause of 4 s that began 6.6 s after a death found the table stale. The timeout of 9 s for a hung agent's suspicion left no
  room for the 250 ms between renewals, and is now 9.3 s.
- After a 10-minute cut, 2.6 copies of the missed rows crossed into a region. The table counts the heals of that test's fleet,
  with a shorter cut, in which 1.5 copies or more crossed.

| Build | Heals with a second copy |
| --- | --- |
| Before the rotation | 8 of 60 |
| With it | 12 of 60, and 8 of 80 with one write per row |
| After the change in region-outage.md, with two fixes: a node asks its region again just before it fetches from another, and does not dial a peer whose connection is forming | 17 of 80. Most were new: a hub fetched through a probe's link of another node, and the other hub through its own |
| A fetch also waits up to 1 s while no hub has chosen a link to the owner's region | 14 of 80, since the hub at the far end chooses a probe's link too |
| Only the choice of the region's own hubs counts | 3 of 80, and a mean of 1.14 copies |
| The same, but dialing peers whose connection is forming | 13 of 80, and 1.25 |

The repeated question within the region was not measured alone.

## Large writes in random scenarios

No random scenario had a transaction above 32 KiB, and few had a snapshot above 1,000 rows. Smaller constants in a special build
([test-changes.md](../test-changes/before-0.3.0.md)) do not test the product's sizes, and CI does not repeat them. So seeds that end in 7 add
large writes from a second random stream, which leaves the other seeds' fingerprints unchanged.

| Design | Seeds with parts, backup requests and sliced merges |
| --- | --- |
| One to three writes at a uniform time, on the host that takes most faults | 61%, 19% and 19% of 150. That owner is often down |
| Two or three, mostly early, on any host | 84%, 30% and 34% of 480 |

Such a seed costs about four times the usual, so a sweep costs 30% more. The 10,000 such seeds from 200,000 to 299,999 all passed
at once. None of the six failing seeds from 300,000 to 359,999 had large writes.

## Sweeps of seeds that had never been run

| Seeds | Commit | Failures |
| --- | --- | --- |
| 400,000 to 419,999 | cd7fc13 | None |
| 440,000 to 569,999 | About 036a709 | 466485, and 468053 and 530061 above |
| 600,000 to 639,999 | b302083 | 636103, 639990 |
| 1,000,000 to 1,099,999 | b302083 | 1012345, 1043529 |
| 2,000,000 to 2,069,999 | e18da41 | 2034954 |
| 3,000,000 to 3,099,999 | 4d2bb5b | 3001116, 3069467, 3076654 |
| 4,000,000 to 4,099,999 | 95b4ed3 | 4020216, 4021089 |

| Seed | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 636103 | P1 | A bootstrap node with an empty disk was paused 2.4 s into the 3 s that it gives its seeds. It started alone as it resumed, and served an empty table as fresh | The wait begins again after a long pause |
| 2034954 | P1 | A node lost its whole log and joined through a neighbor that had just restarted too. It took its name for new, asked no holder, and served without its rows | Stored addresses also show a restart. With an empty disk, the node needs the versions of a neighbor that has finished joining; a script found no such fault there |
| 639990 | Availability | An operator had removed a member with an empty disk, and its seeds were dead | The checker, which counted the address as known |
| 1012345 | Availability | Three survivors probed 50 dead members, one a second, and an empty disk without a running seed waited for its turn | A hub of at most 8 members probes four a second |
| 1043529 | Healthy routes | A node resumed from a long pause and got one link, from a restarted node, so neither searched. Its former neighbors had higher ranks and took it for dead | It dials them as it resumes. The first four scripts passed without the fix, through a search or a probe that had waited in its socket |
| 3001116 | Healthy routes | Two regions restarted during a cut. At the heal, 32 nodes of each were dialing all their unmet addresses, and some 800 links filled the 10 Mbit/s uplinks | The nodes of a part share 64 such dials in each interval |
| 10397 | P2 | A node purged a removed member and saw it return 70 ms later, between two scans of its large table. This was the one failure of seeds 0 to 99,999 at 3918185 | The checker scans at every purge |

## Open

At 7d4ef09, 34 of seeds 20,000,000 to 20,199,999 failed, and 26 of those were read. They led to three fixes:

| Seeds | Checker | Cause |
| --- | --- | --- |
| 4 | Stops | A frozen table kept routing to an owner that had opened an epoch without versions that the node held |
| 7 | Answers | [answers.md](answers.md) |
| 9 | Healthy routes | [restart-confirmation.md](restart-confirmation.md) |

At 69a212c, 10 of seeds 30,000,000 to 30,191,999 failed, and at c4e0936, 2 of the 40,000 from 40,000,000. All are traced. One
guess was wrong: no masked owner among them had a stalled disk.

| Seeds | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 40018359, 30104554, 40006507 | P8; healthy routes | After a cut, two parts of the fleet shared only a standby link. Its heartbeats kept them alive, so nobody dialed them, and without a path in the link map no query or fetch crossed. Tables differed for good | Nodes probe every member without a path, dead or not |
| 30104554 too | | Two nodes in different regions each answered that the rows were on their way, from the other, for 10 s | A fetch that waits for the requester is not incoming. This one has no script |
| 30075137, 30121337, 30079927, 20173463 | Availability; healthy routes | An owner with an empty disk waited in its start for table space for its own rows, and answered no query | [own-rows-overflow.md](../bugs/capacity/own-rows-overflow.md) |
| 30003819, 30040679, 20121554 | P5 | The owner deferred its own delete of hundreds of ids, for which it reserved as much space as for upserts. A later write repeated one of those deletes, which takes no version, and was applied first | The same. The checker also did not take a delete for a repeat if a refused write came between, and now does |
| 30084347, 30013807 | Healthy routes | A start waited 8 s for a reachable owner's answer, but only 3 s for its rows. The fetch went through restarting nodes, or the owner had deferred its own transaction and served nothing | It waits 8 s for any reachable owner whose rows fit |
| 30011003 | Healthy routes | A region restarted after 2 s. Its nodes reported the members of their previous tables as dead for 2.9 s. A node without a table waited only for members dead for under 3 s, and had the path to one before its heartbeat | It also waits for a member with a working path. Three scripts passed without the fix, so a unit test has the rule |
| 30099411 | Healthy routes | A node with an empty disk kept its table, which had the address of the only node in reach, and waited 40 s for a seed | Without a file of contacts, the table's members are the contacts |
| 3069467 | Healthy routes | A recovery's epoch waited for a write on a stalled disk | [verdicts-and-lost-writes.md](../bugs/leases/verdicts-and-lost-writes.md#writes-that-wait-for-a-stalled-disk) |
| 41047533 | Healthy routes | A node withdrew a row for a stop that did not fit, and the owner then lost that stop with its disk. The row stays unrouted on that node until it is written again, as P6 requires | The checkers. Routing it again would agree with the other nodes, and send requests to an instance that its client has stopped |
| 41089610 | Answers | With 1.8 s of delay each way, a node still received echoes 5 s after a one-way cut, and verified a true death | The checker adds the injected round trip, as that of P7 does |

At 3ce3a2b, 4 of the 160,000 seeds from 50,000,000 failed, and 1 of 30,000 from 42,000,000 at ec85c2b.

| Seed | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 50012702 | P1 | An old disk met only two neighbors that had just resumed from a pause in their own start. In their map the other regions were alive behind silent links, so those counted as met contacts, but were not asked for lack of a working path | A contact is met only with a working path. Three scripts passed without the fix, so a unit test has the rule |
| 50151249 | P3 | Two regions restarted during a cut, and all 75 nodes were still searching at the heal. Their pending dials became 270 links, which a starting node keeps, and the records on those filled the 10 Mbit/s uplinks for 12 s | Four nodes of a part search in each interval. In a script of that fleet, 358 links grow to at most 445, where they grew to 615 |
| 50068536 | Answers | As 41089610, with 3.9 s of delay | The same change of the checker |
| 42021228 | Healthy routes | Two nodes with empty disks were cut off from all that had their addresses. Neither could know of the other | The checker, which counted a contact behind a cut |
| 50072736 | Healthy routes | As 4020216 below. After a restart of the whole fleet, a node asked through its parent, over a path with 20% loss and 705 ms of delay, whose channel was 70 queries behind | None. Parents are chosen by rank, whatever the quality of the path |

Just before e759081, 3 of the 40,000 seeds from 43,000,000 failed.

| Seed | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 43025137 | P2 | A replacement raised the tombstone floor when it was planned. Its log write stalled and was abandoned, and the recovery that followed dropped the lost rows. A failed write had the same effect | The floor falls back unless the replacement becomes durable |
| 43011677 | P3 | A faulty owner sent an invalid transaction, and 1,797 rows 90 ms later. The merge into the epoch that voids the first had to fetch those rows too: four or five pages over a round trip of 270 ms, and one retransmission | None. The second page is as small as the first, which costs one round trip. A merge that enters the epoch before it has the epoch's own rows would remove the cause |
| 43030577 | P1 | In a fleet of two, a node without a table had loaded the first page of an owner's rows when that owner's host rebooted. The owner returned with a corrupt log. The page was masked and had no recorded versions, so its holder answered that it held nothing, and those rows were lost | None. An offer of the page to the owner [violates P5](../bugs/recovery/unfinished-loads.md) |

At 96ad3df, seed 60407357 violated P2. A lone node was killed between the slices of a replacement, after later writes had left a
version gap, and started with an empty disk. A replica with a gap and over 1,000 tombstones was not saved, so the start discarded
the table's own rows. The limit no longer applies to the own replica, which saves only the tombstones above its watermark.
While it has a gap, each commit therefore scans its tombstones. That cost is not measured.

At 96ad3df, 6 of 419,000 new seeds failed. These five concern liveness. Each fix has a unit test, and its seed passes with it.

| Seed | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 62506137 | P7 | A server died at 11.453 s. The observer was paused for 3 s, which extends a heartbeat's life to 9.9 s, and hung at 21.265 s, when the heartbeat was 9.81 s old. Its table was stale by 26.265 s, 14.81 s after the death, so P7 held. The checker samples every 250 ms and so fails from 14.75 s, while the detector's bound is 14.9 s | None, and the seed still fails. Either the checker takes the exact end of each fresh route, from `fresh_until` and the changes of views, or the detector gives up 150 ms of its tolerance |
| 64005804 | P3 | A node restarted on a full table, which had no space for the names of some members. It dropped their transactions and its child's head requests for them. It was on time, so the child kept it as its parent | Hellos report that a table lacks members, and such an uplink is the last choice in its tree. The first attempt forwarded those transactions down, and the seed failed 3.5 s later, on an owner that the child could not confirm. A node whose uplinks all lack members still depends on anti-entropy, and cannot confirm those owners |
| 61407781 | Healthy routes | Two restarted nodes of a region were loading one owner's pages, and each asked the other for the last. Each answered `InProgress`, and a loading node asks the same neighbor again, 12 times in 8.4 s. The start ended after 8 s | A fetch is `Unavailable` to the neighbor that it waits for. That replaces the rule that it is not `Incoming` |
| 63200003 | Healthy routes | Of three nodes, one had long been dead, and a second restarted with it, without a table. It met the first, so it had the two live members that it had stored. It published 360 ms into its start, before the third's record had crossed a 235 ms round trip | The link map counts as unsettled while it lacks a stored neighbor, within the existing 3 s |
| 64602372 | Healthy routes | A node was paused for 3.5 s, 370 ms into its catch-up. It waits for a new member without a path until that has been dead for 3 s, and the pause counted | That time excludes stalls, like the other timeouts of a start |

Those fixes changed the history of seed 3747, which then had a healthy owner masked for 20 s. A hub's staged transaction waited for
table space, and the hub answered every fetch of that owner with `InProgress`. Its neighbor waited 8.4 s for each of two fetches.
Such a node now answers `Unavailable`. Two scripts passed without the fix, so a unit test has the rule.

The seeds below failed at 95b4ed3. At 69a212c and d560711 they pass, which proves little, since their histories have changed.

| Seed | Checker | What the trace shows |
| --- | --- | --- |
| 466485 | P7 | A server was cut off in one direction. Its last witness was paused for 5 s, and then cut off before it noticed, and the next node on the chain was paused 1.5 s later. The observer was paused twice, and still routed 15 s after the cut. guarantees.md lists such a cascade as a limit |
| 3076654 | Availability | The whole fleet restarted twice under 20% loss and 370 ms of added delay per hop. One node was still confirming owners after 21 s, with a stale table |
| 4020216 | Healthy routes | A node had not confirmed a healthy owner 20 s after a heal. It asked through its parent, over a path with 20% loss and 1.7 s of delay, whose channel was some 30 queries behind. Its own link to the owner had closed as unneeded |
| 4021089 | Healthy routes | Not traced. A node masked a restarted owner of its region for 20 s, with 2.5 s of delay on the paths of half the fleet. It fails at f5e51b2 too |

- One heal in about 25 still copies the missed rows twice into a region. Those were not traced. The test of that has one seed, so a
  change of the protocol can make it fail.
- With dozens of dead members and few hubs, an empty disk without a running seed can still wait longer than the checker's 20 s.
- A replacement of exactly 250,000 rows has no room for the additional delete.

## Large fleets

A cold start of 3,000 nodes took 33.8 virtual seconds, against 9.4 s for 1,000. With three seeds and all nodes started within
1 s, nodes joined in waves: a seed takes 512 links, and a joiner keeps its link until it is ready. There was no false death.
That was before one answer confirmed an owner for a whole region. A joiner that
released its seed once it had uplinks would remove the waves; that has not been tried.

## Cost

A seed costs about 0.1 core-seconds. The profile is flat: building the graph is the largest item, at 9%. Half of all seeds
have at most 6 hosts and cost a quarter as much, and they found most faults of recovery, hence `--max-hosts`.

Scale mode runs hosts in parallel between time steps. On a busy machine the barrier at each step dominated: a cold start of
500 nodes took 101 s with steps of 250 µs. Only the propagation phase needs those; the others use 2 ms.

## Scale mode in release 0.1.0

The commands are in [the simulator's README](../../testing/zroute-sim/README.md#scale-mode).
These are simulated figures, with no CPU time: one run of each command, at 2,000 changes/s from 200 owners and no loss. The
first two predate the sharing of one head answer within a region and the current rule for deaths. The third is commit `195a22e`.

| Measure | 1,000 nodes | 3,000 nodes | 10,000 nodes |
| --- | --- | --- | --- |
| Propagation p99, floor and maximum | 155, 142 and 161 ms | 155, 141 and 164 ms | 155, 146 and 166 ms |
| Packets per second, idle: mean and busiest node | 47 and 305 | 30 and 210 | 97 and 1,629, with link records from the start still flowing |
| Packets per second, loaded: mean and busiest node | 673 and 9,570 | 541 and 9,472 | 422 and 9,564 |
| Cross-region bytes per change | 10.4 kB | 11.5 kB | 11.3 kB |
| Death of a server | 6.5 s | 6.5 s | 7.6 s |
| Cut of the largest region, and its heal | 6.8 s and 3.2 s | not measured | 8.0 s and 6.4 s |
| Cold start | 9.4 s | 33.8 s | not measured |
| Restart of every agent | 9.3 s | not measured | not measured |

The 10,000 nodes start over 48 s from the hubs down, and all are ready 5 s after the last. That is no cold start, which
exceeds 80 GB at this size. No healthy member was declared dead. Deaths, the cut and the heal ran in steps of 10 ms.

## The sweep at e25ac19

721,000 new seeds, in runs from 82,400,000 to 85,399,999, failed 9. Only the schedules of the two long P7 cases have been read.

| Check | Seeds | Finding |
| --- | --- | --- |
| P1 | 83206445, 85108171 | An owner is fresh without one of its rows. [Fixed](../bugs/recovery/recovery-gaps.md) |
| P3 | 84202993, 84919007 | One node lacks a write after 10 s; 23 nodes after 2 s |
| P5 | 82913206 | An owner shows part of its own write. [Fixed](../bugs/recovery/recovery-gaps.md) |
| P7 | 84609916, 84615266 | A route 21 and 23 s after a death or cut. Both have links with over 2 s of added delay |
| P7 | 82407408 | A route after 14.82 s, like seed 62506137 |
| Healthy routes | 84528010 | A healthy, connected node counts as dead |

## The sweeps at e44835c and 1fbd7b2

At e44835c, 15 of 1,135,000 new seeds failed, in runs from 120,000,000 to 121,599,999. Each was traced.

| Check | Seeds | Cause and fix |
| --- | --- | --- |
| P1 | 120375953, 121023145 | [The check for lost rows ended with the first epoch](../bugs/recovery/recovery-gaps.md#a-check-that-ended-with-the-epoch) |
| P3 | 120372248, and the earlier 43011677 | [A quarantine delayed the owner's other changes](bad-updates.md#a-quarantine-delayed-the-owners-other-changes) |
| P3 | 121376110, and the earlier 84919007 | [Every search dial of a restarted node became a link](mass-restart.md) |
| P8 | 121002812, 121162299, 121385134 | [The simulator ended its wait early](../test-changes/before-0.3.0.md#the-wait-for-convergence-among-nodes-that-have-all-lost-their-disks) |
| Availability | 121192227 | One slow owner used up two timeouts in turn |
| Availability | 120411982 | Nodes probed dead members in independent orders, and none dialed an empty disk for 20 s |
| Healthy routes | 120801670, 121064587, 120272217, and the earlier 50072736 and 4020216 | [Slow or refusing neighbors](slow-neighbors.md) |
| Healthy routes | 120488275, and the earlier 84528010 | [Cuts left only paths that peering never tried](../bugs/membership/region-outage.md) |
| Healthy routes | 120567846 | [A resumed hub and a starting owner waited for each other](../bugs/recovery/recovery-gaps.md) |
| Healthy routes | 120193134 | A repeated head request replaced the earlier one, so every answer was too old |

At 1fbd7b2, with those fixes, 4 of 320,000 new seeds failed, in runs from 140,000,000 to 141,199,999: 140314066 for P1, and 140218553, 140726457 and
141011147 for healthy routes. **That is 12.5 in a million against 13.2, so the sweep shows no gain.** Four failures leave a wide interval, about 3 to 32.

Two scripted tests pass on their own seeds and fail on others of the same scenario:

| Test | Other seeds |
| --- | --- |
| `overloaded_links_delay_only_ordinary_changes` | In 3 of 32, a stop takes 2.1 to 6.0 s |
| The copies of each missed row after a ten-minute cut | 3 of 12 exceed the bound, with [up to 2.6 copies](heal.md) |
