# K198: a longer path counts as congestion (open)

**Found by** a model that tested the fixes for overload. It also shows without them.

**Symptom.** When a one-way delay rises from 50 to 300 ms, with 20 ms of jitter, 2,000 changes/s of 800 bytes take 4.2 to 4.7 s at the 99th percentile.
With 300 ms from the start they take 0.33 s.

**Cause,** from the code: `estimate_queue_delay` accepts a new base delay only after four intervals that differ by at most 1 ms.
The reports before that verdict already make the sender shed, and jitter reorders datagrams, which counts as loss.

## What failed

Each attempt includes the previous one. The drops are those of `stops_beyond_the_link_capacity_cause_no_congestion_collapse` in seeds 0 to 3, which allows 200,000.

| Attempt | p99 of the script | Thousands of drops |
| --- | --- | --- |
| None | 4.2 to 4.7 s | 62 to 74 |
| Five intervals within 25 ms and without a trend are a new base | 3.7 and 4.0 s | 121 to 491 |
| Reports wait for that verdict, and a datagram with an older timestamp cancels one loss | 0.33 to 0.40 s in four runs | 140 to 794 |
| The verdict is only given on a link without a report in the last 4 s | 0.49 to 0.52 s in three runs | 65 to 131 |

A full queue at a low rate has a flat delay and only occasional loss, so the second and third took it for a route, and the fleet collapsed.
The last is the one to continue. It still had more drops. In one run it also gave 120 reports, probably of a link that had missed the verdict and could not get another.
A stall of the host during the rise could do that to all links at once. No attempt covered a rise of over 400 ms, whose reports must not wait.

**Test.** `tests/faults/membership/increased_path_delay_is_treated_as_congestion.py`, expected to fail.
