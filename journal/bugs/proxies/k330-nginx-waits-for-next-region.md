# K330: nginx waited for an unreachable next region

**Found** by a model that tested the fix of [K253](k253-nginx-never-reaches-next-region.md). The next region's 40 instances and two of the nearest six
dropped packets. After one change of the routes, all 32 clients timed out at 30 s.

**Cause.** A request whose first pass was interrupted went to the second upstream. That begins with the next region and skips no instance.

**Fix.** An interrupted pass starts over in the first upstream, which begins with the nearest region and skips the instances that have just failed.
Passes alternate only after the fourth, of the eleven that nginx allows.

| Option, not built | Defect |
| --- | --- |
| Never alternate | Without concurrent requests, a failure is forgotten after 2 s, before the pass is through the nearest region. K253 returns |
| A longer `fail_timeout` | One aborted request keeps traffic from a healthy instance for that long |
| A time limit for the second upstream | It ends with 504, like a request that was sent, and needs further rules to tell them apart |

**Cost.** A lone request in K253's case takes 9 s. A request can still wait 1 s for each instance of an unreachable next region: after four
interruptions in a row, or if every instance of the nearest has failed in the last 2 s.

**Tests.** `nginx_retry_waits_for_unreachable_next_region.py` failed before. It also held with a change every 0.7 s, with 32 clients and with one.
`nginx_fails_requests_while_nearest_region_drops_packets.py --one-client` needs the alternation.
