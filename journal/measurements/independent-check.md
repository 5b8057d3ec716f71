# The independent check

The simulator and the lab were written with knowledge of the implementation, so they share its assumptions. `zroute-audit`
was written by a model that read only the mission, `docs/`, `--help` and the rustdoc of the public libraries.
[Its README](../../testing/zroute-audit/README.md) describes it.

## The promises

| Promise | Source | Check |
| --- | --- | --- |
| An acknowledged write survives a restart and a power loss | P1 | P1 |
| It is recovered from peers after an old, empty or corrupt disk | P1, storage.md | P1 |
| It reaches every connected node | P1 | P3, P8 |
| No version goes backward, also across a restart, also within a watch | P2, api.md | P2 |
| No interface reports a change before lookups see it | guarantees.md | P2 |
| A write is visible to the owner's lookups once it is acknowledged | api.md, route-table.md | own writes |
| A write returns the owner's highest version; repeating it is safe | api.md | P2, P1 |
| 99% of nodes within 2 s and all within 10 s, on a healthy network | P3 | P3 |
| A lookup answers within 5 ms and never waits for the agent | P4, route-table.md | P4, for shared memory |
| A rejected update is listed, logged, not applied in part, and blocks nothing | P5 | P5 and P3, at the owner |
| After a 4xx status nothing was changed | api.md | P5, answers |
| No route to an instance after its stop, also across a restart | P6 | P6 |
| A dead server is unroutable within 15 s; a cut-off node routes to what it reaches | P7, guarantees.md | P7 |
| Lookups are `Stale` from 5 s after an agent stops or hangs | guarantees.md, route-table.md | staleness |
| An agent that hangs while it suspects a member turns stale in time for P7 | guarantees.md | P7, with `--membership-faults` |
| Equal tables within 2 minutes of a heal | P8 | P8 |
| No route changes for a 4 s pause or restart, starvation, a stalled disk or 20% loss | Mission, guarantees.md | no flaps |
| The hosts of a region stay routed when they lose only each other | guarantees.md | no flaps, with `--membership-faults` |
| A small transaction's changes to one app become visible together | guarantees.md | atomicity |
| A full disk fails writes with the cause; the rest goes on; writes resume | storage.md | availability, P3, no flaps |
| Steps of the wall clock have no effect | guarantees.md | All; a step excuses nothing |
| After a reboot, rows stay stored and are unroutable until written again | guarantees.md | reboots |
| A client can derive every route from a watch | api.md | answers |
| A `Reader` follows the table across restarts | route-table.md | P2, P3; readers are never reopened |
| After a long pause, lookups are stale for at most 8 s unless rows are still being fetched | protocol.md | P3, at its bound of 10 s |
| Only `running` rows are routed, with the fields that were written, sorted by region | api.md, dns.md | answers |
| A fresh empty answer means that no instance runs; a node that lacks rows or hears no peer says `Stale` | Design, guarantees.md | empty answers |
| Last known routes never include a row that the node has seen stopped | Design, dns.md | P2, P6 |
| An owner whose change does not fit is masked, and its stops do not wait | Design | full tables |
| A restart keeps what the node knew; an owner recovers an old or empty disk from its table | Design, storage.md | P1, P2, P6 |
| A rejected update travels no further than the first node | P5 | faulty peers |
| A failed check or an expired lease ends the route, and the verdict survives a restart; a healthy row stays routed | health.md | health, empty answers |
| A watch has a line every second | api.md | heartbeats |
| 20,000 changes/s are carried, and a peak changes no route | Mission | P3, no flaps |

Not checked here: 5 ms for HTTP, DNS and xDS lookups, and that they wait for no other request; replacements of all rows; purges; drains; mutes; key rotation; quotas; access control; the cost targets.

Since 737cb17, guarantees.md has gained limits for a bulk change that exhausts a node, for P3 when both hubs of a region fail,
for P7 under chains of failures, for consecutive pauses of a node and its only neighbor, for a table that turns stale early while a death is overdue, and for a
lookup thread without a core. The last is narrower than the mission's P4, and the audit has never counted such a lookup as a
violation. No rule was relaxed for the others, so a table that turns stale in a pause of under 4 s still counts as a flap.

## Design

- **What to store.** 300 watches at 2,000 changes/s are 180 million events in five minutes. Sampling alone would have tested
  P2 and P6 on 1 row in 64. The recorder instead drops only answers that move forward on an unsampled row, so the offline
  check still sees both answers of every regression. The planted violations pass through that filter.
- **When to list.** Under load, a lost write is soon hidden by the next write of its row. So each owner's rows are listed
  after every start, before the load resumes. V1 and V2 below were found this way.
- **Full watches on one node in four.** One bulk write to 43 watches on a host is 4 million JSON lines, which would have
  made the recorder the bottleneck of P3.

## Runs

One machine is 32 cores shared with compilers and other tests, at a load average of 30 to 130, so its times mean little.
Every run has all the node and network faults of docs/audit.md; one-machine runs also have host crashes.

| Commit | Seeds | Fleet and faults | Result |
| --- | --- | --- | --- |
| 41e70fc | 1 | 24 agents, 100 s | No violation |
| 41e70fc | 2 to 5 | 20 agents, 150 s, a fault every 1 to 2 s | V1 to V5; late changes on the overloaded machine |
| 249f2d0 | 101 | 300 agents on 10 machines with 64 cores, 300 s, 2,136 changes/s. Six power losses, a replaced machine, full and slow disks, clock steps, a real one-way cut and real loss | V5, V6. Eight agents stayed down through a bug in the audit |
| 249f2d0 | 102 | The same fleet, 240 s, 1,794 changes/s. Power loss on one machine twice, on two, and on all ten at once; full and slow disks; clock steps | V5, V6 |
| 4dc8d8e | 10 to 15 | 13 agents, 130 s, 1,000 changes/s, a fault every 1 to 3 s | One pick was charged 5.3 ms of CPU time without sleeping; cause unknown |
| 3dab215 | 16 to 21 | The same | V7 |
| 3dab215 | 3, 5 | As at 41e70fc | No violation |
| 9c9beba | 22 to 27 | As seeds 10 to 15 | One pick was charged 6.7 ms without sleeping |
| 9c9beba | 2, 4 | As at 41e70fc | V4. One pick was charged 5.2 ms after all writes had ended, which suggests the hypervisor. P3 inconclusive |
| ab9a772 | 28 to 33 | As seeds 10 to 15 | One pick was charged 5.4 ms without sleeping |
| 737cb17 | 101 | 300 agents on 24 machines with 192 cores, 300 s, 2,174 changes/s. Power loss on seven machines at once twice and on four single ones, a replaced machine, full and slow disks, clock steps, a real one-way cut and real loss | V8. P4 inconclusive: two picks and four idle controls were charged over 5 ms. No other violation and no lost write |
| 8f22697 | 2, 4, 16 to 21 | As before | V9 in seed 19. P3 inconclusive in seed 4: a bulk change took 2.1 s on the saturated machine |
| 50c35d6 | 101 | The same plan and machine sizes as at 737cb17, 2,164 changes/s | No violation, and nothing inconclusive |
| 50c35d6 | 2, 4, 16 to 21 | As before | No violation |
| f564040 | 4, 16, 18, 19 | As before | No violation |
| 2dc014c | 40 to 42 | 16 to 30 agents, 150 s, 1,000 changes/s, with `--membership-faults` | No violation. P4 inconclusive: one pick was charged 5.9 ms |
| 2dc014c | 43, 44 | 36 agents, scripted faults only: six outages of 2 to 8 s within a region; four deaths, each with eight observers that pause 5 to 11 s later | No violation, and no route changed in an outage. P4 inconclusive at a load average of 54: six picks and six idle controls were charged over 5 ms |
| 41d917f | 45 to 47 | 13 to 20 agents, 150 s, up to 2,000 changes/s; 45 and 47 with `--membership-faults` | No violation. In seed 47 a table turned stale 2.5 s into a pause of 3.2 s while a death was overdue; simultaneous loss made it a limit |
| 41d917f | 48, 49 | 36 agents, scripted faults only: overlapping pauses of 3.9 s; the pattern of seed 44 | No violation |
| 928dd07 | 50 to 52 | 13 to 40 agents, 150 s, with `--membership-faults` | V10 in seed 51 |
| 928dd07 | 53 | 24 agents, scripted faults only: most of a region is paused or killed, six times | V10 |
| 9fabaf1 | 105 | 300 agents on 24 machines with 192 cores, 300 s, 2,083 changes/s, with `--membership-faults`. The machine faults of seed 101 | V11, V12. P4 inconclusive. See [below](#the-run-of-9fabaf1) |

The two runs of seed 101 on 24 machines, with an MTU of 1500. Three figures are the median, p99 and maximum:

| | 737cb17 | 50c35d6 |
| --- | --- | --- |
| Small changes to 99% of watches, on a healthy network with node faults and bulk writes | 138, 558, 909 ms | 134, 165, 361 ms |
| Bulk changes, the same; 137 sampled rows | 1.84, 5.44, 5.44 s | 0.86, 1.17, 1.17 s |
| All changes during loss or cuts, which P3 does not cover | 0.14, 2.26, 2.83 s | 0.13, 1.39, 2.87 s |
| The last route to a dead server | 6.6, 8.5, 11.5 s | 6.6, 8.8, 9.8 s |
| From a restart to ready | 3.1, 10.1, 10.7 s | 3.0, 8.6, 8.7 s |
| Equal digests after the last heal | 3.8 s | 3.6 s |
| Picks over 5 ms, of 258 million: charged, and only without a core | 2 and 201 | 0 and 25, the longest 10.9 ms |
| Stale tables in a limit case, such as a short restart that took over 4 s to become ready | 22 | 11 |
| Acknowledged writes lost in a limit case | 0 | 1 |

The lost write was acknowledged 8 ms before its owner's whole region was killed, and the owner restarted with a corrupt log.
No other node had shown it. The second run's power losses, cut and loss were scheduled from the first run's record, and matched
it within about 1 s. The first run's disk cap was not recorded; the second used 20 IOPS. Each is one run on different virtual
machines, so the hosts may explain a part of the differences.

In the first 28 runs on one machine with an idle control, 7 picks and 8 idle controls of equal length were charged over 5 ms of CPU time without sleeping.
The virtual machine is the likely cause. [test-changes.md](../test-changes/before-0.3.0.md) has the resulting rule.

The power losses were real: a file that was written without a sync a second before one had 0 bytes after it, also at 50c35d6. At 249f2d0, in seeds 101
and 102, 3.0 million rows were compared after starts and at the end, and no power loss lost an acknowledged write. Two writes
were lost with a disk, each sent under 40 ms before its owner was killed.

### The run of 9fabaf1

One run with a new plan, at an MTU of 1500, which took 26.3 core-hours. No host was 95% busy in any second. The plan had nine
writes of 100,000 rows, eight outages within regions, full disks and clock steps. From outside came power loss on seven machines at
once twice and on four single ones, a replaced machine, a disk at 20 IOPS, a one-way cut of two machines for 14 s, and 20% loss on
one for 19 s. A file written without a sync just before a power loss had 0 bytes after it.

| Check | Cases | Result |
| --- | --- | --- |
| P1 | 1,180,570 rows | Held. In a limit case two writes were lost: sent 9 and 12 ms before their owner's whole region was killed and restarted with corrupt logs |
| P2, own writes | 534 million and 466,499 answers | Held, except for one row of those lost writes, on its owner |
| P3 | 1,459,949 arrivals | **Violated** by 9 of 5,560 sampled changes: V11. Every change arrived within 10 s |
| P4 | 260 million lookups | **Inconclusive.** 18 picks and 26 idle controls were charged over 5 ms, and none of the picks slept. Another 158 picks took over 5 ms without a core |
| P5 | 525 transactions | Held |
| P6, answers | 534 million answers | Held |
| P7 | 64,258 pairs | Held |
| P8 | 300 nodes | Held, 2.6 s after the last heal |
| No flaps | 110,100 pairs | **Violated** three times: V12. There were 44 limit cases |
| Staleness, atomicity, reboots, availability | 126, 16,231, 478,286 and 222,424 | Held |

| | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Small changes to 99% of watches, on a healthy network with node faults and bulk writes | 140 ms | 633 ms | 3.04 s |
| Bulk changes, the same; 165 sampled rows | 0.93 s | 1.35 s | 1.35 s |
| All changes during loss, cuts or outages | 0.13 s | 4.36 s | 6.07 s |
| The last route to a dead server | 7.3 s | 9.6 s | 10.9 s |
| From a restart to ready | 5.6 s | 14.4 s | 17.0 s |

Most of these are worse than at 50c35d6, above all the time to ready. The plans differ, so the record does not tell whether the
faults or the code are the cause.

### Runs with scenarios

A second model, which read only the documents, added the scenarios and the last five checks. Its faulty peer uses the protocol's
library to produce input. All runs were on one machine at a load average of 40 or more, with the agent of the test profile.

| Commit | Seeds | Fleet and faults | Result |
| --- | --- | --- | --- |
| 4a06e51 | 1 to 3 | `.ci/audit`: 9 to 12 agents, every scenario, a peak of 50,000 changes/s | No violation. The 250,000 rows arrived in 1.03 s |
| 4a06e51 | 201 | 24 agents in four recorders, pinned to 8 cores; every scenario and 50 s of random faults at 2,000 changes/s | **P3 violated:** 248,327 rows took up to 2.9 s. The 8 cores are the likely cause, but the audit records only the whole machine's load |
| 1b9f402 | 202 | 36 agents; nine stops of most of a region, with standby links | No violation. Small changes: p99 304 ms, maximum 1.21 s |
| 1b9f402 | 203 | 16 agents, 130 s of random faults with `--membership-faults` | No violation |
| 22139f9 | 1 to 3 | `.ci/audit`, with heartbeats | No violation |
| f101851 | 204 | 20 agents, with congestion control; six scenarios, a peak of 100,000 changes/s | No violation |
| f101851 | 205 | As seed 203, at a load average of over 100 | **P4 violated:** the pick at the switch from a deleted table to its successor slept, and took 9.7 ms. It resembles V5 |
| f101851 | 1 to 3 | `.ci/audit`, at a similar load | **P4 violated** in the same way, for 18 ms. No run before aa13cda, which changed that switch, had it. P3 inconclusive: the largest write took just over 2 s to one node |

- No fresh empty answer was wrong, and no stop was undone while any copy of it existed.
- In `cold-start`, an old disk brings back instances that every node had seen stopped. Only a copy on the replicas' disks could prevent
  that. A real loss of all tables is a reboot, after which those rows are unroutable.
- In seed 201 a node resumed from a pause of 8 s, was stale for 4.9 s more, and lacked a fresh route to an owner that had written
  100,000 rows meanwhile until 9.5 s after the resume. The bound is 10 s.
- A restart takes 3 to 5 s to become ready even with its table, so one of under a second can still make the table stale.
- The last route to a dead server lasted up to 11.3 s under overlapping faults, against a target of 7 s.
- The audit's own mistake: it took an answer from a reader's deleted table as proof that the node still held the write.

## Findings

| | Promise | Finding | Outcome |
| --- | --- | --- | --- |
| V1 | P1, P2, P6 | An owner with an empty disk recovered from one peer that a cut had left 45 s behind. It served 96,245 old rows as fresh for 1.6 s, and routed to a deleted instance | Fixed in 4dc8d8e |
| V2 | Reboots | After a reboot that some peers missed, and then a disk loss, rows written since the reboot stayed unroutable. Two nodes do not reproduce it | Fixed in 4dc8d8e |
| V3 | No flaps | A restarted node published its table with healthy owners masked, for 90 ms | Fixed in 4dc8d8e |
| V4 | No flaps | The table of a node that ran for 10% of the time, on a saturated machine, became stale: in seed 2 at 41e70fc, where the node was also declared dead, and in seed 4 at 9c9beba | Not reproduced in either seed at 8f22697 or 50c35d6. The cause is unknown; see [suspicion.md](../design/suspicion.md#cpu-starvation) |
| V5 | P4 | The pick that switched to a restarted agent's table slept for up to 223 ms; 39 times in seeds 101 and 102 | Fixed in b2b047b |
| V6 | P3 | During bulk writes small changes took 2 to 10 s, with 43 agents on 8 cores that were 84 to 100% busy | Not seen for small changes at 737cb17, with three times the cores |
| V7 | P3 | A change took 2.045 s just after a node was killed in its region, while a node of the receiving region was paused | Fixed in 81bd768. Seed 18's slowest change now takes 1.57 to 1.67 s, more than the simulator's 1.2 s in [bulk.md](../design/bulk.md#two-failed-hubs) |
| V8 | P3 | One 100,000-row write took 5.4 s to reach 99% of nodes, on machines that were about 30% busy. The owner showed it at once, and no other region did for 3.0 s | Fixed; see [bulk.md](../design/bulk.md). At 50c35d6 the same plan's slowest bulk change took 1.17 s |
| V9 | P3 | A node that resumed from a pause of 8.7 s stayed stale for 11.0 s, with no fresh route to healthy owners, while other owners failed one after another. At 3dab215 the same seed's longest such wait was 5.4 s | Fixed in 39e7dbe. The longest wait is now 8.5 s. Most take about 4 s or more; at 3dab215 most in these seeds took 1 to 3 s |
| V10 | P3 | Four of a region's seven nodes were paused together, and a change of one of the others took 2.15 s to leave the region and arrive. Seed 53 repeated it with no other fault: 2.13 s | **Open.** guarantees.md now lists the failure of both hubs as a limit of up to 4 s. The audit still counts it |
| V11 | P3 | Ten of a region's 20 nodes were paused for 3.3 s. Nine changes from other regions took up to 3.05 s to reach as many as nine of the ten that kept running, which is over 1% of the fleet | **Open.** It resembles V10 in the other direction, but the record does not show whether both hubs were paused |
| V12 | No flaps | Three tables turned stale 1.95, 3.21 and 3.98 s into pauses of 3.5 to 4.0 s, for 0.1 to 1.6 s. Each node was detecting other servers' deaths; two had unrouted a batch of them within 0.1 s of the pause | **Open.** guarantees.md documents early staleness as the cost of P7. It misses the mission's target for a pause of up to 4 s, since HTTP and DNS refuse lookups on a stale table |

The check also showed that the documented limit on lost disks was too narrow. Replicas are only in memory, so a change that
has left the owner is still lost if every node that holds it goes down with the owner's disk.

## Mistakes in the audit

- It restored old disks without a sync. A later power loss truncated `identity.json`, and eight agents refused to start, as
  storage.md says they do.
- It expected a delete event for a row that was already absent from a new recorder's first snapshot, and reported two
  changes as never arriving.
- Until 2dc014c it checked neither the 5 s to a stale table, nor that an owner's lookups see its acknowledged writes. The
  first planted violation of the latter passed, because the recorder dropped repeated answers. It now stores an owner's
  lookups of its sampled rows, and makes one after each write of such a row.
- It gave the final listings 8 s, which an overloaded machine exceeded.
- It blamed the agent for every late change. It now records each host's load, and calls a late change on a saturated host
  inconclusive. That is weaker on small machines, so a verdict on P3 needs a run with spare cores.
- A second model reviewed those corrections and found two of them too weak. Saturation excused any delay and exited with 0,
  although agents can cause the saturation; it now excuses at most 10 s and has its own exit status. And a write just before
  a disk loss was excused even if a running node had shown it, which would have hidden a smaller V1.

## Readings of the code

Unlike the audit, these were made with the source. The readings against specifications are in [transport.md](../design/transport.md#review-against-the-specifications),
[log-durability.md](../design/log-durability.md), [route-table.md](../design/route-table.md#review-against-the-memory-model-and-mmap),
[frontends.md](frontends.md) and [bad-updates.md](../design/bad-updates.md#the-decoder-against-zstdh). A reading of the whole repository as a newcomer found:

| Subject | Finding |
| --- | --- |
| Logic written twice | The encoding of a large reply, six loops over a datagram's items, the protocol version, the list of states and the list of writable fields. Each now stands once |
| Other repeated lines | A search for runs of six lines found 102 pairs. The 60 longest were identical in one case, a trait's signature; the rest have only the same shape |
| Unused code | One method, and five counters or fields that nothing read. No unused dependency or setting |
| Files with several jobs | `sync/fetch.rs` had the timing, the choice of a source and the replies |
| Documents | The watchdog has three loops, not two; 429 has a second cause; five crates' dependencies were incomplete; two sentences on flooding were wrong |

With one iterator for items, the `receiver` example's steady case took a median of 1,780 ns per row (1,390 to 2,556) against
1,875 (1,424 to 2,548) before, in six alternating runs on a 32-core virtual machine. Its noise hides any difference.

| Left as it was | Reason |
| --- | --- |
| `Flooding::bulk_received_at` beside `Offers::progress_at` | A requested item must delay a fetch, and must not delay the next request |
| `release_free_pages` in `zroute-table` | Another home would be a second module with `unsafe` code, or a crate for one call |

## 300 agents on 24 hosts, at 7d4ef09

Seed 404, every scenario and 50 s of random faults, with `--membership-faults`; 602 million rows read. It failed.
P1, P5, P7, P8, own writes, atomicity, empty answers, full tables, health and heartbeats held. Reboots and faulty peers had no case.

| Check | Violations | Finding |
| --- | --- | --- |
| P2, P6 | 431, 193 | All are within 3.3 s of the `cold-start` scenario, for 21 owners that got an old disk while every table was deleted. No copy of those writes existed. The audit counted 185,000 such cases as the documented limit. It missed these because the observer's clock put the answer before the write |
| P3 | 276 | 10 to 14 s after that cold start, nodes had no fresh route to two healthy owners, one of which had 250,000 rows. Open. That owner's write also took up to 3.2 s, on saturated hosts, which is inconclusive |
| P4 | 27 | Lookups slept for up to 38 ms. 26 were as an agent that had lost its table became ready: it staged its table only if the path existed, so a lookup mapped the file. It now always stages it |
| No flaps | 1 | One table became stale during the random faults. Not traced |

The same plan with seed 407, at 69a212c, failed too. No lookup slept, no table became stale, and the faulty peer was contained.

| Check | Violations | Finding |
| --- | --- | --- |
| P2, P6 | 185, 62 | As before: within 1 s, for 11 owners with an old disk after every table was deleted. With the 200 ms of clock error that its other checks allow, the audit counts all of both runs as that limit |
| P3 | 214 | As before: 10 s after that cold start, nodes had no fresh route to the owner of 250,000 rows, and one small write took 9.7 s. See [cold-start.md](../design/cold-start.md#a-large-owner) |
| P4 | 18 | Lookups were charged 5 to 11 ms of CPU time without sleeping. So were 13 idle controls, so the hypervisor is the likely cause |
| Availability | 2 | Two nodes refused a write with 507 up to 1.8 s after their file system had space again, citing its earlier size. Fixed: a refusal measures it again |

## 300 agents on 24 hosts, at faec65a

Seed 411, with the same scenarios; 567 million rows read. It failed P3 alone. Reboots had no case.

| Check | Result | Finding |
| --- | --- | --- |
| P3 | 33 violations | A write of 100,000 rows took 2 to 3.5 s to up to 7% of the nodes. 11 agents were down and 5 paused, one of them in the owner's region. Not traced |
| P3 | 128 inconclusive | The write of 250,000 rows took up to 5 s, on saturated hosts |
| P4 | 3 inconclusive | Lookups were charged 6 to 9 ms of CPU time without sleeping, as was one idle control |
| P1, P2, P6 | 165,000 counted as a limit | Those inspected follow the `cold-start` scenario, which leaves no copy of the writes |

The large owner's routes after the cold start, and the refusals after a full file system, did not recur.

Seed 412, at e25ac19, read 526 million rows and failed P2 once. P4 held, and P3 had no violation but 133 inconclusive cases in the write of 250,000 rows.
In the `cold-start` scenario, an owner with an old disk listed a row's older version 83 ms after shared memory had given the newer one. Every
table had been deleted, so the reader probably still mapped the deleted file. That would be the documented limit, but it is not verified, and
the checker is unchanged.

## The last P2 violation

Eight cold starts in a row reproduced it five times at d9cbe52: seed 501, 20 agents, 1,000 rows and 5,000 lookups/s. The guess was half of the cause.
The newer answer did come from the deleted table, which the audit already allowed for. But in all five the owner wrote the row again
113 to 196 ms after that answer. The allowance for clock error counted this new write among those that the node had shown and lost.
It now ends at the write that the answer shows. On the same recording those five become limits, and no other count of P1, P2 or P6 changes.
Seed 412's recording is gone, so its case is only known to have the same shape.

**A wrong guess** was that the recorder dated the answer after the agent became ready. All five preceded that by 41 ms or more.

The versions do go backward, 13,583 times in that run. The scenario destroys the owner's log and every table, so no agent can open a copy.

| Option for keeping P2 and P6 there | Why it was not built |
| --- | --- |
| Keep the table's descriptor in systemd's store | Deleting the file is the documented way to start empty, and a reboot, the usual loss of a table, closes the descriptor too |
| A reader compares its old table with the new one | It would have to mask rows for good, and HTTP, DNS and new readers would disagree with it |
| Replicas sync each change to disk before they show it | The only complete remedy. It puts an fsync on every node's path, and a stalled disk would stop routing |

## 20 agents on one machine, at 1fbd7b2

A model that wrote none of the code ran each seed once, with release builds, on a 32-core virtual machine that it shared with CI.

```sh
zroute-audit run --seed SEED --nodes 20 --regions iad,fra,nrt,syd,gru --membership-faults --fault-seconds 100 --scenarios SCENARIOS
```

| Seed | Scenarios | Rows read | At least 95% busy | Result |
| --- | --- | --- | --- | --- |
| 511 | `health,faulty-peer,most-of-region,isolation,overload` | 28 million | 0 s | **Failed: 2 violations of empty answers.** Every other check with cases held |
| 512 | `health,full-tmpfs,largest-owner,slow-catch-up,fleet-restart,cold-start` | 42 million | 34 s | No violation |
| 513 | `faulty-peer,full-tmpfs,fleet-restart` | 22 million | 0 s | No violation |

Nothing was inconclusive, and every check had cases in some run. On a healthy network, the slowest change reached 99% of watches in 0.6 s.
The last route to a dead or cut-off server ended after at most 11.7 s. Digests last changed 4.1, 2.8 and 10.3 s after the last heal. The third misses
P8's target of 10 s: eight agents rebooted at the heal, and five took about 9 s to become ready. That is not traced.

P1, P2 and P6 had 6,613, 3,017 and 914 cases under a documented limit in seed 511, 26,275, 14,251 and 3,110 in seed 512, and 11, 1 and 0 in
seed 513. Those inspected are of owners that had lost both disk and table. No flaps had 2, 22 and 17 such cases.

### NXDOMAIN from a node that hears no peer

This remains open for clients that ignore extended DNS errors. In seed 511:

| Seconds | Event |
| --- | --- |
| 122.5 to 130.2 | iad-1 is paused |
| 127.9 to 142.3 | iad-3 receives nothing |
| 129.2 | iad-3 rightly counts iad-1 as dead |
| 133.1 | Its shared memory answers `Stale` for iad-1's app, and HTTP gives no more fresh empty answers |
| 133.1 to 142.1 | Its DNS answers NXDOMAIN for the apps of iad-1 and of five other owners that were dead before 133.1 s |
| 140.3, 140.4 | Two such answers come over 10 s after iad-1 resumed, and are the violations |

The agent did what [dns.md](../../docs/dns.md#an-incomplete-table) says: a stale name that had routes and has no last known route gets NXDOMAIN,
so that proxies drop its instances. SERVFAIL would leave HAProxy and nginx with the dead instances, against P7. But a DNS client could not tell
that from a fresh empty answer, which guarantees.md allows only if no instance runs.

Since 8c537e5, a query with EDNS gets extended error 19 with that NXDOMAIN, and 3 with last known routes. The response code is the same, so
these are still exposed: clients without EDNS, clients that ignore the error, and xDS clients, which get no marker. No proxy has been shown
to read it. guarantees.md lists the limit, and the audit [counts a marked NXDOMAIN as one](../test-changes/before-0.3.0.md#the-audit-reads-extended-dns-errors).

The audit usually excuses the case, since a fault that begins during a death extends the allowance. Here it merged iad-3's cut with an earlier
one, whose start preceded the death. So a run without this violation is no evidence against it.

### Promises without a check

Besides the list under [The promises](#the-promises), these runs cover neither power loss, full disks nor clock steps, which need disposable hosts.
The audit has no check for the targets of bytes per missed row, or of propagation relative to the floor. No scenario has an owner lose a stop
that only a full table has seen.

## 20 agents on one machine, at 18d58ab

A model that wrote none of the code ran each seed once, two at a time, with the command above. The 32-core virtual machine also ran CI and a simulator sweep.

| Seed | Scenarios | Rows read | At least 95% busy | Result |
| --- | --- | --- | --- | --- |
| 511 | `health,faulty-peer,most-of-region,isolation,overload` | 27 million | 37 s | No violation. The stale NXDOMAIN recurred, as 3 limits |
| 521 | The same | 28 million | 14 s | **Failed: 1 violation of P3.** Every other check with cases held |
| 522 | `health,full-tmpfs,largest-owner,slow-catch-up,fleet-restart,cold-start` | 46 million | 39 s | No violation |

Nothing was inconclusive, and no extended error was wrong or missing. In seed 511, iad-3 again answered NXDOMAIN for iad-1's app, from 140.5 to 141.0 s,
with error 19 and a stale lookup in shared memory. The earlier audit would have failed that run.

P1, P2 and P6 had 6,568, 2,968 and 938 cases under a documented limit in seed 511, and 15,367, 8,892 and 2,168 in seed 522. Those inspected are of owners
that had lost both disk and table. No flaps had 2, 1 and 27 such cases. The last route to a dead or cut-off server ended after at most 11.4 s, and digests
last changed 4.0, 7.5 and 3.3 s after the last heal.

### A change in transit when most of its region pauses

This is open. In seed 521, with the machine 52 to 68% busy:

| Seconds | Event |
| --- | --- |
| 38.902 | iad-7 acknowledges a write of 4 rows. All of iad, fra and gru show it by 38.975 s |
| 39.0 to 42.9 | The six other nodes of iad are paused |
| 39.381 | syd-1 shows a later write of iad-7, so it has a gap |
| 40.829 to 40.865 | nrt shows the write |
| 41.103, 41.135 | syd shows it, after **2.2 s** |

The emulator delays packets in their sender, so the pause probably held the copies to the two farthest regions. Later changes had a new path within 0.4 s, but the gap stayed for another 1.75 s,
although the owner and eight other running nodes had the write. The record does not show why; a fetch from a paused node would fit. It resembles V10.

Since cd0d0f0 a node [replays its last second of outbound items](../design/failover.md#copies-that-failed-hubs-no-longer-retransmit). The next section has its limits.

## 20 agents on one machine, at d749589

A model that wrote none of the code ran each seed once, at most two at a time, with the same command. The 32-core virtual machine also ran CI
and a simulator sweep, and during seeds 521 and 532 the experiments below, on up to three cores at the lowest priority.

| Seed | Scenarios | Rows read | At least 95% busy | Result |
| --- | --- | --- | --- | --- |
| 521 | `health,faulty-peer,most-of-region,isolation,overload` | 27 million | 73 s | No violation, but the earlier case was not observed |
| 531 | The same | 29 million | 19 s | **Failed: 8 violations of availability** |
| 532 | `health,full-tmpfs,largest-owner,slow-catch-up,fleet-restart,cold-start` | 37 million | 77 s | **Failed: 4 violations of P3** |

Every other check with cases held, and nothing was inconclusive. P1, P2, P6 and own writes had 14,620, 8,039, 1,944 and 728 cases under a documented
limit in seed 532, and P1 had 2 in seed 521. No flaps had 1, 43 and 68. The last route to a dead or cut-off server ended after at most 9.9 s, and
digests last changed 6.3, 4.6 and 3.1 s after the last heal.

- **Seed 521 does not test the fix.** iad-7 acknowledged three writes in the 100 ms before the pause, but none had a sampled row, so their arrivals
  were not recorded. Its write 117 ms into the pause reached syd in 0.27 s.
- **Seed 531 is a defect of the audit, [since fixed](../test-changes/checker-exemptions.md).** The end of the faults cut a host crash to 112 ms. `run` kills the recorder and does not wait for its
  agents, so eight of nine still held their data directories. Their successors rightly exited with "locked by another agent", and started 1 s later.
  The recorder took answers of four old agents for the readiness of the new ones.
- **Seed 532 is open.** Four sampled rows of a write of 247,936 rows took 2.000 to 2.012 s to iad-5; the next slowest node took 1.93 s. The machine was
  91 to 93% busy, below the 95% that makes a case inconclusive. CPU contention is likely, but it was not traced.

### Limits of the last two fixes

The simulator's regression test for cd0d0f0, with other parameters: the stop's copies to two regions are dropped until six of seven nodes pause.
Times are until those regions route by the stop, in six seeds.

| Owner | Pause after the stop | Time |
| --- | --- | --- |
| Keeps running | 0.1 or 0.3 s | 0.58 to 1.09 s |
| Keeps running | 0.5 s | 0.98 to 1.09 s in four seeds, and **3.4 s** in two |
| Keeps running | 0.7 or 0.9 s | **2.7 to 3.4 s** |
| Is paused too, as a hub or not | 0.1 s | **2.2 to 2.9 s** |

- The replayed second ends at the subscription, so detecting the pause uses about half of it. The slow cases need 0.5 s of loss, which is no healthy network.
- A node does not replay what it got from above, so a paused owner's change waits for sync. The audit does not judge P3 for such an owner,
  but guarantees.md lists no such limit.
- By the source, the 4,096 retained items include those of other regions. At 20,000 transactions/s they cover 0.2 s. Bulk items are not replayed.
- Since 6423c58, rejected parts enter `seen` when their validation ends. Three copies 20 ms apart gave one rejection, but three that arrived before
  the first validation ended still gave three. A whole transaction enters `seen` before its validation.
