# Cold start of a large fleet

## Problem

The target is 3,000 nodes ready in 30 s. The first runs on real hosts did not finish at all. Each host has 8 cores and 47
to 75 agents, and carries about 700 Mbit/s, so an agent has a tenth of a core and 10 Mbit/s. The simulator has neither
limit, and started 600 nodes in 8 s with every version below. Each row is one run.

| Version | Nodes, hosts | Last node ready | Link records per node | What the profile or the counters showed |
| --- | --- | --- | --- | --- |
| First | 300, 4 | Never | | Every joiner that lacked uplinks became a hub and dialed 34 regions. 120,000 packets/s per host |
| Joiners wait before they become hubs; spare links carry nothing | 300, 5 | 10.8 s | | |
| The same | 1,200, 18 | Over 60 s | 17 to 27 | 32% of the hosts' CPU rebuilt the graph and its segments, 3.6% created zstd contexts |
| Backoff of graph updates, binary search for reverse edges, reused contexts, queries through parents | 3,000, 50 | 49 s; in a second run 48 s on the first host | 22 to 33 | 1 Gbit/s of link records out of each host, with 30% loss |
| Records paced by the number of joiners and the fleet's rate | 3,000, 50 | 36 to 40 s on the first host | 5 | No loss after 15 s, but owners stay masked |
| Links stay open until a node is ready | 3,000, 64 | 55 s | 5 | The same, with hosts half idle |
| One answer confirms an owner for a whole region; higher minimum rates | 3,000, 64 | 26.6 s | 4 to 5 | |
| The same, with 29 agents on each host | 3,000, 106 | 11.7, 19.0, 11.9 and 15.0 s in four runs | | |

The changes in one row were measured together; the cost of a run (25 core-hours) did not allow one run each. Keeping
links open was also measured at 1,800 nodes, together with the fixes of [overload.md](overload.md): 40 s became 20.5 s.

## Wrong guesses

- **Pacing only joining nodes' records is enough.** Nodes leave that phase within seconds and then catch up for a long
  time. The pacing now lasts until a node is ready.
- **Aggregating queries removes the quadratic cost.** A parent asked again for every late or repeated request, so a hub ran
  three rounds of 3,000 queries a second. Its control channel had meanwhile fallen to the minimum rate of 100 kB/s,
  shared by 34 links, because the hosts' scheduling delay looked like a queue. Requests now carry the time from which
  an answer is valid, and a parent keeps answers for 10 s.
- **Duplicates dominate the traffic.** They were 1.5 per record. The number of records did.
- **`ZSTD_createDCtx` is slow because it allocates.** Its own time was 1.6% and no allocator's. The likely cause is CPUID,
  which the hypervisor traps. One context per thread removed it from the profile.

The lab gives 3,000 nodes 30 seeds. With three, the simulator needs 34 s, because a seed keeps at most 512 links.

## Toward 10,000 nodes

`zroute-sim scale --nodes-per-seed 100 --step-ms 5 --progress` starts the nodes in random order with the lab's seeds. One run each, with no CPU limit:

| Nodes | Cold start | Sent, for each node | The simulator's memory | Its CPU time |
| --- | --- | --- | --- | --- |
| 1,200 | 5.4 s | 2.8 MB | 4.6 GB | 3 min |
| 3,000 | 5.7 s | 7.2 MB | 33 GB | 13 min |

So the time hardly grows, but each node's traffic grows with the fleet. At 1,200 nodes, link records and other notices are 75% of it, and
heartbeats, which carry ids while member lists differ, 18%. The simulator needs 3.2 to 3.6 kB for each pair of nodes, or about 360 GB for 10,000, so
**that start has still not been simulated.** A testbed host would receive about 1 GB, which takes 27 s at 300 Mbit/s.

## A large owner

After a cold start of 300 agents, an owner of 250,000 rows was unrouted on some nodes for over 20 s. The nearest region had it after 3 s,
the farthest after 13 s, and a region of 30 nodes needed 8 s more. Three things added up:

| Cause | Change |
| --- | --- |
| The owner's hubs sent 34 copies at their initial 4.5 MB/s. Pages are sized for 1 s, so they were small, and each took a scan of all 250,000 rows | A node builds pages of the largest size, keeps them for 5 s, and answers any request with a part of one |
| A node served nothing until it had the last page | It passes each page on, and tells those that wait |
| Every region fetched from the owner's | After the first page, a hub follows the relay tree of large transactions |

A page may now be older than the ones before it. Only the last reply must include the states of all.

`zroute-audit run --seed 407 --nodes 70 --rows 10000 --rate 300 --scenarios largest-owner,cold-start --fault-seconds 0`, with the changes together, on a
machine that other work kept at a load average of up to 100: before, the tables never converged in two runs, and the first node routed the owner after 52 s or not at all.
After, the last node did so 7.9 s after the owner's start in one run, and 24 and 29 s in two runs on the saturated machine, which violate P3. It has not been measured on an idle one.

The same command under `taskset` on 6 cores, with the test profile on a shared machine, violates P3 both before and after the change to
page sizes in [snapshot-streams.md](snapshot-streams.md#starved-agents): the last digest changed 11 s after the last write before, and 15 s in two
runs after. In a run that sampled the cores, they were under 3% idle from the restart until then, and the agents took about 80% of them.
So that run is bound by CPU time, and waits for no timeout. Where the time goes has not been profiled.

## One host's load at 10,000 nodes

One run each, on hosts of 8 cores.

**Rows.** Six hosts with 39 agents each loaded 1.3 million rows over 50 s without falling behind. Each received 1.3 to 1.9 GB and used 7 GB of
memory. They sent 1.1 to 2.7 GB, by their share of relays, which led to `--spread-relays`. At 6,700 changes/s the busiest was 72% busy.

**Members.** Ten hosts with 200 agents each, in six regions, track as many members in total as a testbed host at 10,000. They have five times its
fixed cost of agents, so the model is pessimistic. **No host became ready**, in 32 s before the next two changes and in 37 s with them. CPU time was the limit.

| Change | Reason |
| --- | --- |
| A node forwards heartbeats only on the last packet of its parent's batch | It could send its whole region again for each packet |
| Anti-entropy has up to 2,048 buckets, from 256, and fast rounds slow down above 3,200 members | By calculation, the changes in flight make most buckets differ. Neither applies at 2,000 members, so this is not measured |

With them, one host sent 50 MB/s instead of 68. Nodes had issued 13 records each after 9 s, against 4 in the simulator's whole start.
Withdrawals and records of a neighbor's only path are exempt from the common budget; which of them did this has not been traced.

With `--launch-seconds 22` and a later build, nine of the ten hosts were ready after 34 to 39 s, and the tenth was not after 42 s. On six hosts the
sampled nodes had declared one false death each, and on the tenth six.

[ten-thousand-agents.md](../measurements/ten-thousand-agents.md) has the run that followed.
