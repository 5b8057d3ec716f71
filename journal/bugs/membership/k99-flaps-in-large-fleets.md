# Flaps in very large fleets were never traced

**Open.** Found by the models that ran the testbed. Each run needed many machines, and none was reproduced.

| Run | Observation |
| --- | --- |
| [10,000 agents, 100 restarted](../../measurements/ten-thousand-agents.md) | 6,417 flaps, with 166,000 socket drops and a host 90% busy |
| [2,000 agents started at once, 200 on each host](../../design/cold-start.md) | No host was ready in 37 s |
| [3,000 agents, a heal after ten minutes](../../measurements/figures-0.1.0.md) | 282 flaps, with a detector that has since been replaced |
| [3,000 agents, run 2](../../measurements/testbed.md) | 2,011 lookups passed over a running instance, with a restart shortcut that has since been removed |

The first two ran on busy processors, so [discarding old data](k97-deaths-under-cpu-overload.md) may help. That is not measured.

## A cold start over slow uplinks

A model found a related case in seeds 244000578 and 244000923 of fd8db26. About 87 hosts start at once with 10 Mbit/s for each region, and healthy owners are still masked after 20 s.

In the second seed all three seed servers are in one region. Every joiner dials them, so that region has 170 to 180 links to others throughout the 15 s that were traced.
Its uplink carries 1,500 to 2,900 datagrams of link records a second at first, and 2,000 to 3,600 of heartbeats later, but only 5 to 43 routed messages.
Datagrams go before the channels, so the queries of the starts get no answers, and the first start ends at a timeout after 13 s.
Requests and replies for overdue heartbeats are limited for each link, and nothing limits their sum.

**What failed.** With those requests and replies at most every 500 ms instead of 100, the first seed passed and the second did not.
That interval also slows the repair of heartbeats in every fleet. A bound on a node's links to joiners was not tried.

**Test.** `cold_start_over_slow_uplinks_masks_no_owner` has 36 hosts and 2.5 Mbit/s, and is expected to fail.

**Summaries made it worse.** In seed 2477 of e89cbb2e, 85 hosts start over 10 Mbit/s, and one was still masked at 20 s. The first guess, an overdue summary of an earlier process, was wrong: no host had restarted.
A small reply repeated the summaries of the last 9 s, which after a start are all of them. That made replies about 750 bytes instead of 150, ten times a second on 130 links, and kept a queue of 3 s.
Replies now leave out a member's first summary, which a neighbor requests once. All 85 hosts are then ready after 11.0 s, where about 60 were after 20 s. `replies_repeat_no_summary_that_has_never_changed` is the test.
