# 100,000 rows take over 2 s, and HTTP and DNS lookups over 5 ms

**Open, not attempted.** Found by the models that ran [the testbed](testbed.md#what-limits-a-bulk-change). The figures are theirs.

At 3,000 agents, a change of 100,000 rows took 2.2 s from one owner and 2.8 s from all. 38 agents shared each tunnel of 40 to 55 MB/s, and that was the bottleneck.
HTTP and DNS lookups exceed 5 ms when their threads wait for a core during such a write.

No timeout, lost message or wrong priority is known to contribute, so only more throughput or spare cores would help.

**Tests.** `change_of_100000_rows_crosses_shared_links_in_two_seconds` simulates the testbed's share of a link. It is expected to fail, and takes 3.5 s.
`bulk_write_delays_lookups_on_one_core.py` confines an agent to one core. Its result depends on the scheduler, so it is "open": either verdict passes CI. `zroute-lab` measures both with its `bulk-owner` and `bulk-spread` phases.
