# The share of sync in an overload

## Problem

After 10 s at 20,000 changes/s, 3,000 agents needed 41 s to deliver the backlog (K862). A model's review of the code named five causes:

| | Suspected cause | Finding |
| --- | --- | --- |
| A | Links keep sending stops that sync has delivered, and receivers flood them again | Confirmed. The second flood is most of it |
| B | The check of stops is quadratic | Confirmed: 11.6% of the simulator's profile, and 1.3% of a real protocol thread |
| C | Each commit lists all gaps of an owner | 2% of the simulator's profile, and 0.3% of a real thread. Not changed |
| D | A late node serves one message a second | Confirmed, and the largest |
| E | A late link gets its own encoding | 7% of an overloaded thread. Not changed |

A trace of one owner's fetches showed D. A hub asked the other hub, and waited 5 s for the reply, twice in a row. Its children got refusals for 10 s meanwhile.
The yield to late input was only half of that. An overloaded step reads 256 packets and takes over 200 ms, and each step served one link.

## Options

All figures are simulated, for seeds 0 and 1. The simulator now charges a duplicate 0.7 µs, an estimate from the profile's shares of restoring and validating an item.

```sh
zroute-sim overload --regions iad,fra --region-nodes 12 --core-share 0.025 --max-stall-ms 100 --rate 20000 --seconds 10 --recovery-seconds 14
```

| Variant | Mean of each second's p99, s | Slowest stop, s | Drained after, s | Duplicates for each applied change |
| --- | --- | --- | --- | --- |
| ece829d3 with the fix of B | 14.8; 14.1 | 13.2; 14.7 | 11.3; not within the run | 0.35; 0.79 |
| 1. A link drops what its neighbor has merged | 12.4; 13.4 | 13.3; 16.3 | 9.3; 12.1 | 0.22; 0.59 |
| 2. No merged stop is forwarded | 11.5; 13.8 | 13.1; 14.3 | 9.0; 9.9 | 0.23; 0.35 |
| 1, 2 | 13.0; 11.2 | 14.2; 14.1 | 9.3; 8.4 | 0.19; 0.34 |
| 1, 2, and only serving does not yield | 12.2; 11.9 | 13.3; 14.6 | 9.3; 9.1 | 0.19; 0.34 |
| 1, 2, 3: no part of sync yields | 12.0; 9.0 | 12.4; 12.4 | 9.4; 7.3 | 0.20; 0.30 |
| 1 to 3, 4: small replies to several links share a run | 8.5; 8.4 | 9.6; 11.0 | 6.0; 7.8 | 0.20; 0.34 |
| 1 to 4, and another slice for each 1,000 live changes of the step | 6.8; 8.3 | 8.3; 9.9 | 7.4; 7.6 | 0.24; 0.39 |
| 1 to 4, 5: the same for each 250 | 5.8; 7.2 | 5.8; 10.2 | 6.3; 7.6 | 0.25; 0.36 |
| 1, 3, 4, 5 | 6.4; 6.2 | 6.0; 8.2 | 8.1; 6.4 | 0.44; 0.47 |

The last four rows had 10 s of recovery. With 25 s of load and 16 s of recovery:

| Variant | Mean p99, s | Slowest stop, s | Drained after, s | Duplicates | Masks |
| --- | --- | --- | --- | --- | --- |
| Before | 22.0; 17.7 | 25.1; 22.7 | 12.6; 13.9 | 0.53; 0.77 | 976; 1,244 |
| 1 to 5 | 7.0; 7.6 | 8.6; 10.8 | 8.2; 10.2 | 0.33; 0.40 | 1,185; 1,305 |
| **2 to 5 (chosen)** | 6.7; 7.1 | 8.3; 8.1 | 8.1; 11.3 | 0.39; 0.48 | 1,199; 1,487 |

Option 1 adds state to each link and saves no time, so it is [an experiment](../../experiments/held-transactions/README.md). Options 2 and 3 each delete a rule. There are a fifth more masks, each shorter.
At twice the capacity the mean p99 fell from 5.5 to 2.4 s where the processors are the limit, and stayed at 5.3 s where the links are.

The slices follow the step's applied changes and not its packets. A hub reads 5,000 packets a second at the normal load, so by arithmetic longer steps would have given it more slices, and those still longer steps.

## What it does not fix

**Real agents showed no gain.** [Among 750](../measurements/speed-0.5.0.md#run-3-tolerance-for-late-neighbors-with-and-without-the-share-of-sync), the median node drained in 14.5 s with options 3 and 5 and in 12.1 s without them, in one run each.
The hosts' stolen time differed by more than that, and the scrapes of the measurement took CPU time from the late nodes (K1300). The simulated fleet has 24 owners, so its sync is cheaper than a real one.

Half of those hosts kept up with 20,000 changes/s. The others need about twice the CPU time for the same work, and the profile is flat: the table's writer has a fifth of the protocol thread, the kernel and `malloc` a tenth each.

`overload --emulated-nodes 3000 --core-share 0.02` collapsed with every variant, through failovers and link records.

## Not built

- **A fetch for a stop that heartbeats have reported.** Nearly every transaction of a bulk write from all owners has a stop, so every late node would fetch all owners beside their transactions.
  A summary's end can also be a version that no writer has assigned, and a request for that makes the owner look for lost rows.
- **An earlier end of a start's wait for holders,** since a slow member can be the only holder of a stop.
