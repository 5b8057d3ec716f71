# 100,000 rows take over 2 s, and HTTP and DNS lookups over 5 ms

**Open, not attempted.** Found by the models that ran [the testbed](../../measurements/testbed.md#what-limits-a-bulk-change). The figures are theirs.

At 3,000 agents, a change of 100,000 rows took 2.2 s from one owner and 2.8 s from all. 38 agents shared each tunnel of 40 to 55 MB/s, and that was the bottleneck.
HTTP and DNS lookups exceed 5 ms when their threads wait for a core during such a write.

No timeout, lost message or wrong priority is known to contribute, so only more throughput or spare cores would help.

**Tests.** `change_of_100000_rows_crosses_shared_links_in_two_seconds` simulates the testbed's share of a link. It is expected to fail, and takes 3.5 s.
`bulk_write_delays_lookups_on_one_core.py` confines an agent to one core. Its result depends on the scheduler, so it is "open": either verdict passes CI. `zroute-lab` measures both with its `bulk-owner` and `bulk-spread` phases.

## A stop inside a bulk write

A model that checked recorded histories saw a stop inside a write of 4,003 changes stay a fresh route for 17.8 s behind a rate-limited link. At 20 kB/s it lasts 20 to 33 s, also on 66efb43.
It is not traced, and no fix was tried. `stop_inside_bulk_write_stays_fresh_route_on_slow_link.py` is expected to fail.
