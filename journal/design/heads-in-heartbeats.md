# Heads in heartbeats

## Problem

A start, a return or a heal asks every owner what it has committed. Among 10,000 real agents a heal took 27.5 s and a restart 9.6 s, and the queries through two hubs were the suspect.

## The design that was built

It is [a patch](../../experiments/heads-in-heartbeats/README.md) of about 200 lines.

| Part | Rule |
| --- | --- |
| The head | A varint above the `stop_end` of the [summary](stop-summaries.md). It is absent unless the owner's dots are exactly its last writer's base and that writer's consecutive versions |
| The causal age | A third byte for each member. It names the receiver's last packet that the sender had read before it had this heartbeat, so clocks only order events |
| The confirmation | A head of the live boot counts as an answer if it is causally later than the query's `valid_from` |
| The fallback | The owner is asked after 4 s. A head needs the writer's record, and cannot say which dots the owner has lost, so a replica with other or unapplied dots cannot use it |

The ordinary age cannot serve, by reasoning. A relay whose clock stops for less than a path's delay notices nothing, and dates the heartbeats in flight too late by that much.

## Results

All figures are simulated, one run for each seed, on 359735b5. The first five rows are the README's command with seeds 0 and 1, which [charges the CPU time](simulated-cpu-time.md) of 10,000 members.

| | Queries | Heads |
| --- | --- | --- |
| Heal, s | 6.4; 7.1 | 7.3; 9.6 |
| The slowest of 13 restarts, s | 2.2; 4.25 | 8.8; 4.0 |
| Their median, s | 2.0; 2.65 | 8.35; 3.25 |
| Heartbeats during the heal, MB | 10.6; 12.6 | 24.1; 25.3 |
| Busiest node during the heal: queries and heartbeat bytes, ms | 145 and 174; 168 and 198 | 0 and 1,301; 0 and 504 |
| `heal --nodes 100 --rows 1000 --rate 100 --seconds 2 --restarts 6`, without CPU time: heal; slowest restart, s | 1.5; 0.55 | 1.3; 1.3 |
| `scale --nodes 100 --owners 100 --rate 200 --stop-share 0.25`: heartbeats received while idle; under load, kB/s | 4.04; 6.24 | 4.77; 8.77 |
| The heal of that run, s | 1.6 | 4.5 |

The heads work: the smaller heal sent no query. The 4.5 s are probably owners that took the fallback, which was not traced. Of 1,119 small seeds, 699 with suspensions, one failed,
for [a bug outside the patch](live-boot.md#copies-k11). The named tests were not run.

## Why it loses

The premise was wrong in this model. Queries are 12% of the busiest node's time in a heal, and 3% in a restart. Reports of merges, requests and snapshots are over half, and heads remove none of them.
A restart's largest cost is heartbeat bytes, which heads raise: by one byte in two, and by a summary of about 30 bytes for each commit. A saturated node then finds its heartbeats overdue and asks every neighbor, which adds more.
A head also needs a round trip along the heartbeats' cadence, about 0.7 s more than a query.

The model scales the bytes of 200 nodes by 50, and sees only inputs. Its busiest node differs between runs. No real agent ran with the patch.

## Next to try

| Option | Expected gain |
| --- | --- |
| Bound the sum of a node's requests for overdue heartbeats, over all its links | It ends that feedback, with or without heads |
| The head as one byte above the summary's, and both extra bytes only toward nodes that need them | Summaries change only with stops again, and leaves pay nothing while idle |
| A hub asks the other region's hub, which caches its owners' answers as a parent does | An owner answers once for all regions, with no new bytes |

Repeating a new process's summaries for 9 s also costs a restart something: without it, seed 0's slowest took 1.9 s instead of 2.2 s.
