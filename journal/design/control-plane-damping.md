# The control plane of a large fleet under overload

## Problem

[3,000 agents collapsed at their start](../measurements/where-the-time-goes.md#run-1-2f34aeb3-before-the-speed-work), and stayed saturated without any change. The profile was flat.

**The question for 20 hosts.** 1,500 agents with 75 on a host track as many members on each host, at a quarter of the cost. Do they collapse too, does 0.3.0, and which
messages and timers multiply? A temporary patch counted each task and message, with the thread's CPU clock around it.

Both collapsed. In the lasting state, an agent used all of its 6.7% of a core:

| Each second | An ordinary node | Healthy |
| --- | --- | --- |
| Link records, each received twice | 670, of 420 bytes | 5 |
| Links | 21, since none closed before the node was ready | 6 |
| Replies to requests for overdue heartbeats | 108 kB sent | None |
| Updates of the graph | 3, at 4 ms each | Under 1 |
| Queries for holders, repeated every 600 ms | 80 | None |
| Hubs in the fleet; their mean lag | 180; 6 s | 70; 0.6 s |

On a saturated host a hub gets no more CPU time than a leaf, and needs three times as much. Its socket then holds 5 s of input, its links fall silent, its children dial
others or become hubs, and each new link is in a record that every node handles. So the ordinary nodes' demand in that state must be well below the capacity.

## Changes

Each row is one run of 1,500 agents, on other hosts. **The changes in a row were measured together,** since a run takes six minutes.

| Change | Hosts ready | Then, with 200,000 rows in 12 s |
| --- | --- | --- |
| 0.3.0 | 19 to 73 s; two not in 60 s | Most hosts saturated |
| Before | Six in 46 to 61 s; the others not in 60 s | Not reached |
| Budgets for passes over the members and the graph; 100 records a second after a burst; longer timeouts for dials and new hubs during churn; heartbeats requested from few links while many are late; slower retries of holder queries | 27 to 38 s; two at 50 and 58 s | Collapsed again, with 190 hubs |
| Links leave both records before they close, also during a start. With the bulk class for large loads, and a hub that detects its backlog | 22 to 30 s; one host with 30% stolen at 59 s | Stable: 7 links, 70 records a second, 85 hubs |

3,000 agents were then ready after 25 s (median) and 34 s (last), and kept 70 hubs through every later overload.

## Options

| Option | Why not |
| --- | --- |
| A fixed low rate of records for each node | A cold start needs four of each, and the budget would still be empty at the next real failure. A limit that follows the fleet's rate ends with the overload |
| Closing surplus links early, and publishing that later | Maps route queries over closed links for as long as the records wait. That was why links had been kept until a node was ready |
| Waiting three times the churn delay before a close | With the longer delays, 21 links stayed for over a minute, and their silences were most of the records |
| Delisting every link before it closes | After the outage of a region of 38 hosts on 10 Mbit/s, links were delisted and listed again, and each of those records crossed 143 links. They outlasted the simulator's 6 s in 5 of 8 builds. A link between ready nodes now closes at once unless a storm delays records |
| Keeping a joiner's first uplinks | By calculation, only 3 of the 21 links were earlier uplinks, and early choices make stars |
| Replying to a heartbeat request only with a time that is 1 s newer | A member behind a partial cut would lag 1 s more at each hop |

## Wrong guesses

- **The profile would name the cause.** It showed where a saturated thread is, and not why. Counts for each kind of message did.
- **The start was the problem.** The first fix converged, and the load of the rows then caused the same state. Initial rows had travelled as stops, without flow control.
- **A budget may run into debt without a bound.** Each removal runs two passes outside their timers, so 200 of them would have postponed deaths by 35 s. A review found that.

## What remains

- While a few members are late at their source, every node requests them from every neighbor: 50 packets a second, a third of its packets.
- A cold start still floods 800 records a second for 10 s, and takes 19 times its limit. Records that stay within their region would remove most of that.
- Under overload, a hub takes over 6.9 s to ask all its links for heartbeats, so it may count as dead a member that only one neighbor hears. Not reproduced.
- The simulator has no test of this collapse. It appeared only with over a thousand agents.
