# 10,000 agents

One run of `e44835c` on 256 hosts of 8 cores, with up to 40 agents on each. [figures-0.2.0.md](figures-0.2.0.md#10000-agents) has the
command and the figures. The hypervisor stole 12 to 29% of the worst host's time. Besides the lab's records, one agent on each host
reported its status every 5 s, and one on every sixteenth its metrics. No profile was taken.

Steady load worked. The start, a restart of 100 agents and a heal were all several times slower than with 3,000.

## The start

The agents started over 30 s in order of rank, since [2,000 agents started at once](../design/cold-start.md#one-hosts-load-at-10000-nodes) had not become ready.
Hosts were ready after 38 to 90 s, with a median of 49 s. Rows were loading from the 52nd second.

| Second | Members that an early agent counted as alive |
| --- | --- |
| 29 | 7,934 |
| 45 | 9,342 |
| 60 | 9,866 |
| 81 | 9,999 |

Two sampled late joiners had links and counted only themselves as alive, for at least 10 and 15 s. Their reliable channels carried 15 to 50 kB/s
meanwhile. Each then received a link map of 3 to 6 MB. The likely cause is that every joiner takes the whole map from its seed, whose
rate some hundred joiners share. Not tried: taking only the joiner's own region from the seed, and the rest from its parent.

The sampled agents issued 13 to 20 link records each, against 4 in the simulator's start. The early ones counted up to 1,550 starting members as dead.

## 100 killed and restarted

The survivors' p99 was 617 ms, on hosts that were up to 75% busy. Bytes across regions doubled, as they do with 3,000 agents.

Most restarted agents were routed again within 7 s, and the last was ready after 22 s. The restart filled socket buffers: 166,000 drops, with the busiest host at 90%.
The lab counted 42 flaps there, and 6,417 flaps and 5 stale routes in the next phase. It names five examples of each, and those come
from six observers on four hosts. Two of the six, `fra-581` and `iad-809`, were masked by their peers until then, so they are probably restarted agents
that were still catching up. Another had the highest CPU time of the cut, 49% of a core. This was not traced further.

## The cut

`syd`, with 300 agents, was cut off for 9 s. Its sampled agent showed:

| Seconds after the heal, about | Masked owners |
| --- | --- |
| 6 and 11 | 9,700 |
| 16 | 2,440 |
| 21 | 1,624 |
| 26 | 107 |
| 31 | 0, and the fleet's digest |

The rest of the fleet kept nearly all of `syd` masked for 12 to 20 s. The cap was not the limit: the region's egress peaked at 55 of 100 Mbit/s. So the
confirmation of owners, with the fetch that follows it, takes most of the time. A lost query for 9,700 owners expires after 10 s, which fits the region's
first two samples. It does not explain the other side, whose queries for 300 owners expire after 0.8 s. Both pass through the region's two hubs,
so their CPU time or their control channel's rate is the first thing to measure.

## What the run does not show

- **Equal final tables.** The run ended 25 s after the heal. 9,774 agents had one digest, and 109 agents of `syd` had each changed theirs within the
  last 4 s. Their listings differed too. That is far below P8's 2 minutes, so the run was too short to judge it.
- **Three hosts.** Their final listings outlasted the cluster, so their 117 agents and their owners' writes are missing from the report. That is all of the lab's P1 failure, and
  probably why its times until "routable everywhere" are infinite. The slow listings overlapped the exit of the other hosts, when every agent saw thousands of deaths.

The run cost 304 core-hours, of which 141 were the start of the hosts and the copy of the programs.
