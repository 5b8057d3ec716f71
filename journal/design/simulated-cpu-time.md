# The CPU time of a large fleet in the simulator

## Problem

Among 10,000 real agents a heal took 27.5 s and a restart 9.6 s. The simulator healed as many nodes in seconds, because work took no time
there, and a run of that size takes hours.

## Options

| Option | Result |
| --- | --- |
| Charge each step its real CPU time, on 2% of a core at 1,000 nodes | A heal took 25.2 s. Runs are not repeatable, and steps and packets cost ten times too much |
| Scale the timers that grow with the members | 2.8 s instead of 1.6 s, so they are not the cause |
| **A fixed cost for each unit of work, scaled only where the units grow with the members** | Repeatable, and it says where the time goes |

## Calibration

The thread's CPU time was read around each step of `heal --nodes 400 --rows 4000 --rate 100 --seconds 3 --restarts 26`, summed over 60 steps of a node,
and fitted by non-negative least squares (12,570 samples, R² 0.67). The build had debug assertions and the machine a load of twice its cores, so the model
takes about 0.6 of each figure. The first four costs stay as [measured on real agents](overload.md).

| Unit | Fitted, µs | Model, µs |
| --- | --- | --- |
| Step | 43 | 30 |
| Received; sent packet | 9.7; 4.8 | 3; 5 |
| Change or merged row | Not separable from snapshots | 2.2 |
| Section of a heartbeat packet, not scaled | 2.9 | 1.7 |
| Byte of its members | 0.077 | 0.045 |
| Link record | 8.9 | 5 |
| Member in a digest or its reply | 0.06 | 0.04 |
| Routed destination, head request or reply | 1.2 | 0.7 |
| Owner in a report of merges | 11.2 | 6 |
| Fetch request or refusal | 2.4 | 1.5 |
| Served snapshot | 6.5 | 4 |
| Merged snapshot | 36 with its 10 rows | 10 without them |

The heartbeats' rows are from a second fit, of 300 nodes (R² 0.60). It gave routed items 6.8 µs and flooded records 20 µs, so those two are uncertain by a factor of five.
The first run had 3.9 requests and refusals and 2.3 reports for each merged snapshot.

The model sees only inputs and counters. It misses work without either, such as a pass over all open fetches, and link records inside packs. A small fleet
also has shallower trees and 35 regions.

The first version also scaled flooded records and all bytes of heartbeat packets. At a factor of 50 its heal had not ended after four minutes of CPU time.
The second still scaled the headers of sections, which are half of a small fleet's heartbeats. Two of three heals did not end, and restarts caused false deaths.

## Baseline

Simulated, with `heal --nodes 200 --rows 2000 --rate 100 --seconds 3 --rank-order --emulated-nodes 10000` and seeds 0, 1 and 2:

| | 300 nodes at their own cost, one run | Emulating 10,000 |
| --- | --- | --- |
| Heal, s | 1.6 | 6.3, 6.6, 7.0 |
| The busiest node's share of its CPU | | 94 to 98% |
| Of that: serving, reports, requests and merges | | 58 to 65% |
| Link records | | 400, 459, 523 |
| Copies of a row that enter the cut region | | 2.9, 3.8, 5.0 |

So it has the real failure's form: a saturated hub, and then more links and copies. It is four times milder than the 27.5 s of real agents, which also had 100 regions and shared their cores.
