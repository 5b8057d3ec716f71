# Where the time goes

3,000 agents on 80 virtual hosts of 8 cores, with 400,000 rows, 2,000 changes/s and 5,000 lookups/s on each node. The figures are the lab's
[Completion table](../../testing/zroute-lab/README.md#figures). Each run is one run, on other hosts. A host's agents get about 5 of its cores,
or 0.13 each: the lab, the emulator, the tunnels between hosts and the hypervisor take the rest.

**The question for 80 hosts.** One machine holds 56 agents, whose tree has two levels and whose per-member state fits a cache. With 3,000, is each
phase limited by the agents' CPU time, by a few slow nodes, or by waiting for other nodes?

## The limits

They are estimates: the light time of the necessary round trips, plus the necessary CPU time of a host's 38 agents on its 8 cores. A row costs
1 µs to insert and a change 2 µs to apply, which is a few dependent cache misses of 120 ns.

| Event | Counted | Limit, s |
| --- | --- | --- |
| A change | The direct delay to 99% of the nodes. At 20,000/s the changes need 1.5 of 8 cores, so the limit stays | 0.14 |
| Cold start | Four round trips of 0.28 s, and a record and a confirmation of each member at 8 µs | 1.3 |
| A start without a table | Two round trips, and 400,000 rows on a spare core | 1.0 |
| 192 restarts, 38 on a host | Two round trips, and a scan of each table at 9 GB/s, 20,000 changes and 3,000 confirmations | 0.9 |
| The heal of a 15 s cut | Three round trips, and 30,000 changes | 1.1 |
| 100,000 rows | 0.13 s of light, and the inserts | 0.6 |

## Run 1: 2f34aeb3, before the speed work

**The fleet collapsed, and no phase finished.** Half of the hosts were ready after 30 s, and six not after 60 s. The others then stayed about 90% busy for five minutes,
also without any change. The `protocol` threads had 63 to 80% of all samples, and no function had over 8% of theirs.
[control-plane-damping.md](../design/control-plane-damping.md) has the cause: hubs fell 6 s behind, lost their links, and so caused more hubs, links and link records.

## Run 2: f92f1ab1, with that damping, deltas and probes

The agents had counters and a thread clock around each task, which cost about a tenth of their CPU time. One host left no result, and the worst lost half of its time to the hypervisor.
"Thread" is the share of the `protocol` thread's time: computing / in the kernel, which sends and receives / waiting for a core / waiting for input. It never waits for the disk,
and the hosts did so for at most 1% of their time. Rows of changes give each node's slowest 1%.

| Event | Limit, s | Half | 90% | Last | Thread of the first 90% | Their hosts busy | Why the last 1% were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 24.7 | 26.9 | 33.8 | 7 / 3 / 30 / 61 | 62% | Waiting for others (74%), on hosts with 16% stolen |
| Changes at 2,000/s; the typical one took 0.176 | 0.14 | 0.176 | 0.191 | 0.63 | 3 / 1 / 3 / 93 | 33% | Two slower hosts, with 48% stolen |
| 270 of iad's 300 paused | 0.14 | 0.162 | 0.218 | 0.63 | 4 / 1 / 7 / 87 | 43% | Hosts with 14% stolen |
| Those resumed | 0.14 | 0.185 | 0.64 | 6.9 | 5 / 2 / 11 / 82 | 52% | More work: they are the resumed nodes, and waited for a core (73%) |
| Both hubs of iad starved | 0.14 | 0.204 | 0.39 | 4.2 | 5 / 1 / 7 / 87 | 45% | The fault: waiting for input (84%) |
| 100 start without tables | 1.0 | 5.9 | 6.0 | 6.2 | 17 / 3 / 17 / 63 | 60% | No tail. All wait equally long |
| 192 of fra's 240 restart | 0.9 | 21.6 | 24.9 | 28.9 | 10 / 2 / 73 / 15 | 87% | 20% stolen, on saturated hosts |
| syd heals, inside | 1.1 | 60 | 109 | Never | 11 / 2 / 81 / 6 | 87% | The same saturated hosts |
| 100,000 rows from one owner | 0.6 | 2.7 | 3.8 | Never | 9 / 4 / 38 / 50 | 77% | syd, still in its heal |
| 100,000 rows from all owners | 0.6 | 28 | 56 | Never | 11 / 2 / 61 / 26 | 88% | syd |
| 10,000 and 20,000 changes/s | 0.14 | 32; 41 | 51; 69 | Never | 11 / 2 / 57 / 30 | 87% | The fleet had not recovered from the previous row |

No lookup showed a version going backward, an undone stop or a row that nobody wrote. The final tables differed.

**The machines were busy, with work that their own lateness had caused.** A live change took about 6 µs. A merge took about 200 µs, since the server, the requester
and the checkpoint each scanned the owner's rows. A node that fell behind lost its live input, fetched instead, and so stayed behind. During the rows from all owners, the
transactions themselves took 2.2 of an agent's 13% of a core. Passes over 3,000 open fetches and overdue stops took 3.1, and merges of rows that were only queued most of the rest.

## Run 3: a2b7f369 beside 0.3.0

**The question.** Do the cheaper changes, the throttled fetches and the priority of live input end that state, and how does the result compare with 0.3.0 on the same hosts?

Loads and faults ran apart, each on 3,000 new agents. Five of 80 hosts left no result under the loads. The worst host lost 60 to 70% of its time to the hypervisor.

| Event | Limit, s | Half | 90% | Last | Thread of the first 90% | Their hosts busy | Notes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 22.2 | 23.5 | 25.8 | 7 / 2 / 25 / 66 | 52% | 33.9 s in the run with faults |
| Changes at 2,000/s; the typical one took 0.183 | 0.14 | 0.173 | 0.226 | 0.90 | 3 / 1 / 4 / 92 | 33% | 4.3% of a core and 88 MiB for each agent |
| 100,000 rows from one owner | 0.6 | 2.06 | 2.93 | 7.7 | 8 / 3 / 26 / 63 | 64% | The last 1% had 43% stolen |
| 100,000 rows from all owners | 0.6 | 4.3 | 6.8 | 43 | 10 / 2 / 37 / 51 | 74% | The last 1% had 37% stolen. The fleet recovered |
| 10,000 changes/s | 0.14 | 6.5 | 21.9 | Never | 8 / 1 / 33 / 57 | 67% | The fleet did not recover |
| 20,000 changes/s | 0.14 | Never | Never | Never | 12 / 1 / 63 / 23 | 87% | Follows the previous row |
| Both hubs of iad starved | 0.14 | 0.177 | 0.373 | 17.9 | | | The last 1% had 61% stolen |
| 270 of iad's 300 paused | 0.14 | 0.161 | 0.305 | 6.3 | | | |
| Those resumed | 0.14 | 0.294 | 0.79 | 16.8 | | | |
| 100 start without tables | 1.0 | 16.7 | 17.3 | 20.7 | 9 / 2 / 12 / 77 | | Slower than in run 2. The wait is untraced |
| syd heals, inside | 1.1 | 10.2 | 12.1 | 13.8 | 11 / 1 / 50 / 38 | 79% | 58 MB entered the region, for 1.25 MB of changes |
| 192 of fra's 240 restart | 0.9 | 13.6 | 14.0 | 14.7 | 10 / 2 / 63 / 26 | 88% | |

After the faults all tables were equal. After the loads they differed, since the backlog never drained (K862). No lookup showed a version going backward, an undone stop or a row that nobody wrote.

**0.3.0** ran later on the same hosts, so the stolen time differs. Its run with loads left no result within the time limit, and five hosts were missing from its run with faults.
It took 26.3 s for the cold start, 7.3 s for the starts without tables, 7.5 s for the heal and 12.3 s for the restarts: **it is faster in the last three.**
With starved hubs its 99th percentile was 1,037 ms, against 789 ms.

**The answer is no for sustained load, and yes for a heal and for one burst.** A wrong guess was that priority for live input would suffice.
At 10,000 changes/s the threads computed for only 8% of the time, but 37 agents share 8 cores, and a third of the time was a wait for a core. No function of the agent has over 2.3% of the profile.

**What stands in the way.** A merge of a small difference still scans the owner's rows three times, so a node that has fallen behind pays about 30 times as much for each change as one that has not.
Until catching up costs about what the missed changes cost, the backlog cannot drain near capacity.

## Run 4: aa3f6565 beside 0.3.0, with 1,500 agents

**The question.** Once a fetch costs only its missed changes, does a fleet with 38 agents on each host recover from 10,000 changes/s, as 0.3.0 does? Half of the testbed has the same CPU time for each agent.

These hosts lost at most 4% of their time under the loads, and 11% under the faults. Rows have their full size.

| Event | Limit, s | Half | 90% | Last | Thread of the first 90% | Their hosts busy | Why the last 1% were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 11.4 | 12.0 | 13.3 | 5 / 1 / 11 / 82 | 50% | No tail. All wait for others |
| Changes at 2,000/s; the typical one took 0.140 | 0.14 | 0.142 | 0.149 | 0.152 | 2 / 0 / 2 / 96 | 28% | Distance |
| Both hubs of iad starved | 0.14 | 0.145 | 0.154 | 0.164 | 2 / 0 / 2 / 95 | 29% | The fault |
| 50 start without tables | 1.0 | 2.4 | 2.5 | 2.6 | 14 / 3 / 10 / 72 | 57% | Distance |
| 96 of fra's 120 restart | 0.9 | 9.0 | 9.2 | 9.3 | 9 / 2 / 53 / 35 | 90% | They share three saturated hosts |
| syd heals, inside | 1.1 | 4.2 | 4.5 | 5.1 | 11 / 2 / 48 / 40 | 80% | The same. 11 MB entered the region, for 1.3 MB of changes |
| 100,000 rows from one owner | 0.6 | 1.19 | 1.53 | 1.98 | 10 / 5 / 38 / 47 | 83% | Waiting for others |
| 100,000 rows from all owners | 0.6 | 1.82 | 2.28 | 2.71 | 11 / 2 / 45 / 42 | 86% | Waiting for a core |
| 10,000 changes/s | 0.14 | 0.146 | 0.155 | 0.219 | 7 / 1 / 11 / 81 | 61% | Busier hosts |
| 20,000 changes/s | 0.14 | 3.6 | 12.2 | 20.6 | 10 / 2 / 50 / 38 | 88% | Waiting for a core (68%). The backlog drained 18 s after the end |

The rows of the loads come from 33 of the 40 hosts. All final tables were equal. **The answer is yes on these hosts,** which are far better than those of run 3, so it does not show what the change has gained.
Only 3 hosts' results of 0.3.0 were copied before the hosts were released. **There it was better at 20,000/s:** a p99 of 2.2 s, stops within 0.4 s, and no backlog after 0.4 s.

**A profile of both releases.** Twenty other hosts with 750 agents lost 30 to 55% of their time in the worst case, and the setup was too short for the rows. Both releases fell behind from 14,000 changes/s on, and had not caught up 22 s after the load.

| For each agent, during 12 s with 8 s at 14,000/s | 0.3.0 | aa3f6565 |
| --- | --- | --- |
| CPU time for each applied change, all threads | 13.3 µs | 11.8 µs |
| Share of the `protocol` thread: table writer; kernel; `malloc`; other libc | 18; 12; 8; 12% | 26; 15; 7; 8% |
| The `checkpoint` thread, relative to the `protocol` thread | | 5% |
| Changes that arrived as deltas | | 19% |
| Changes that arrived by a merge | 6% | 5% |

So the gains of one machine hardly reach a host with 38 agents. Their tables share one cache, and the writer's misses alone take over 2.5 µs of each change. A tenfold load would need 1.3 µs for all of it.

## Run 5: the class of a busy owner's batches

**The question.** On one machine at 30,000 changes/s, half of all bytes were bulk, against 1% in 0.3.0, since a busy owner's batches route over 16 rows. Is that why stops were as late as other changes in run 4?
One machine cannot tell, since its batches do not grow with a wait for a core in the same way.

**The run did not answer it.** The worst of these 40 hosts lost 20 to 50% of its time. The first fleet, with the new rule, was late from its cold start on, which precedes any write, and two hosts left no result.
The second, with the old rule, fell behind at 14,000 changes/s. Neither had caught up 22 s after the load. [One quiet machine](../design/write-path.md) then showed a gain.

## Run 6: the code of 0.4.0 beside 0.3.0

**The question.** The figures of the manual: what do 3,000 agents of the final code take, beside 0.3.0 on the same hosts? And do 10,000 start and carry their steady load, which no run of 0.4.0 has shown?

**3,000 agents,** 82c5eb36, with rows of full size. Loads and faults ran apart, once each. The hosts lost about 13% of their time, and the worst 40 to 60%. One host's result of the faults was not copied.

| Event | Limit, s | Half | 90% | Last | Thread of the first 90% | Their hosts busy | Why the last 1% were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 20.8 | 21.7 | 23.7 | 6 / 2 / 21 / 71 | 50% | No tail. 29.3 s in the run with faults |
| Changes at 2,000/s; the typical one took 0.160 | 0.14 | 0.154 | 0.171 | 50 | 3 / 1 / 3 / 93 | 31% | Two hosts with 43% stolen, which still loaded the first rows |
| 100,000 rows from one owner | 0.6 | 1.68 | 2.52 | 90 | 8 / 4 / 33 / 56 | 71% | The same |
| 100,000 rows from all owners | 0.6 | 3.9 | 6.1 | 60 | 9 / 2 / 38 / 50 | 74% | The same |
| 10,000 changes/s | 0.14 | 0.66 | 1.04 | 53 | 8 / 1 / 24 / 66 | 64% | The same. 90% had drained 0.6 s after the end |
| 20,000 changes/s | 0.14 | 24 | 34 | 45 | 11 / 2 / 59 / 29 | 84% | Waiting for a core. All its changes were everywhere 41 s after the end |
| Both hubs of iad starved | 0.14 | 0.172 | 0.316 | 24 | 4 / 1 / 5 / 91 | 33% | Three hosts with 30% stolen, which were late before it |
| 100 start without tables | 1.0 | 12.6 | 13.0 | 13.3 | 10 / 2 / 13 / 76 | 45% | No tail. [They wait for the slowest members](../design/catch-up.md) |
| 192 of fra's 240 restart | 0.9 | 17.1 | 18.0 | 20.0 | 10 / 2 / 64 / 25 | 88% | They share saturated hosts |
| syd heals, inside | 1.1 | 13.1 | 16.7 | 17.2 | 10 / 1 / 60 / 29 | 78% | The same. 87 MB entered the region, for 1.1 MB of changes |

| To 99% of the nodes, on the same hosts | 82c5eb36 | 989613b5 |
| --- | --- | --- |
| Cold start, in the two runs | 24; 29 s | 49; 32 s |
| p99 at 2,000/s, in the two runs | 405; 841 ms | 531; 1,547 ms |
| CPU, memory and bytes across regions there, in the run with loads | 3.9%; 86 MiB; 10.3 kB | 7.8%; 83 MiB; 38 kB |
| 100,000 rows from one owner; from all | 3.9; 12.3 s | 9.5; 69 s |
| p99 at 10,000/s; at 20,000/s | 4.9; 37 s | 70 s; never |
| p99 with starved hubs | 426 ms | 3,852 ms |
| 100 start without tables; 192 restart; the last one | 13; 20 s | 19; 24 s |
| All changes everywhere after the heal | 17 s | Never |

**The comparison flatters 0.4.0.** In both runs of 0.3.0, one host's agents were not ready within the 58 s of the setup, so its lab ended them, and the fleet ran with 38 deaths.
14 and 5 further hosts left no result in time. On the good hosts of run 4, 0.3.0 used less CPU time and was better at 20,000/s.

No lookup of either release showed a version going backward, an undone stop or a row that nobody wrote. With 0.4.0 all compared listings had every acknowledged write. After the loads, 29 of the
3,000 final digests still differed, and both runs had masked or stale routes to healthy servers. Some lookups took over 5 ms in nearly every phase.

**10,000 agents: the run failed.** On 256 such hosts, with the starts spread over 30 s, half of the hosts were ready after 46 s and 90% after about 55 s. Thirteen were not after 140 s, which ended their labs.
The others then waited for those hosts' rows, and reached the time limit before they had written a result. So nothing is known of steady load at that size, nor why the 13 were late. The plan was:

```sh
zroute-lab plan --nodes 10000 --hosts HOSTS --base-port 5000 --spread-relays --rows 1300000 --short-rows --change-rate 6700 --lookup-rate 2000 \
    --load-start-seconds 75 --load-seconds 50 --setup-seconds 140 --settle-seconds 12 --seed 445 --output plan.json \
    --phase steady:duration=10 --phase kill:nodes=1%,duration=10,recovery=16
```

The plans for 3,000 were:

```sh
zroute-lab plan --nodes 3000 --hosts HOSTS --lookup-rate 5000 --setup-seconds 58 --settle-seconds 15 --seed 444 --output plan.json PHASES
# Loads
--phase steady:duration=12 --phase bulk-owner:duration=4,recovery=4 --phase bulk-spread:duration=4,recovery=8
--phase overload:peak=10000,duration=6,recovery=14 --phase overload:peak=20000,duration=10,recovery=25
# Faults
--phase steady:duration=5 --phase starve:region=iad,level=0,duration=8,recovery=5 --phase restart:nodes=100,duration=18,table=deleted
--phase kill:region=fra,nodes=80%,duration=9,recovery=16 --phase cut:region=syd,nodes=0,duration=15,recovery=15
```
