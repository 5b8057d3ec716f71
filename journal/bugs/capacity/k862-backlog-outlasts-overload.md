# A backlog outlasted its overload by tens of seconds (K862)

**Found by** a model that ran 3,000 agents at 20,000 changes/s.

**Cause.** The hosts lack the CPU time for that rate. Besides, a late node almost stopped serving fetches, flooded stops again that sync had delivered, and checked each stop once for every pending summary.

**Fix.** [Those three are fixed](../../design/sync-under-overload.md), and [lateness causes fewer failovers](../../measurements/speed-0.5.0.md). The bug stays open: real agents on slow hosts still need over 20 s.

**Tests.** `sync_delivers_shed_changes_during_an_overload`, whose fleets had a mean p99 of 5.9 to 7.2 s before and 3.7 to 3.9 s after. `backlog_of_3000_overloaded_servers_drains_in_twelve_seconds` is expected to fail.
