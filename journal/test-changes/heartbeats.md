# Changed tests of heartbeats in 0.4.0

[Stop summaries](../design/stop-summaries.md) cause all of these.

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `shared_roster_costs_one_byte_for_each_member` | At most 1.1 bytes for each member | `..._two_bytes_...`: at most 2.2 | Each age has a tag |
| `stops_beyond_the_link_capacity_cause_no_congestion_collapse` | No node masks an owner | No node masks an owner for another reason than an overdue stop, and some node does for that | Its stops take 20 s, and were fresh routes meanwhile |
| `OverloadReport::stale_count`, and so the exit status of `zroute-sim overload` | Counts every mask | Leaves out masks for overdue stops. The other tests that read it also require `overdue_stop_count` to be 0 | The same |
| The checker of healthy routes | A stably connected owner is never masked | It may be if the observer gives an overdue stop as its reason, the owner has a stop that is over 0.8 s old, and a fault has applied in the last 20 s | After cuts or under 50% loss, sync can take over 4.5 s although the direct path is healthy |
| `propagation_load.py`, as in `starved_hubs_delay_changes_between_healthy_servers.py` | No observer unroutes an owner | A starved or rate-limited observer may mask a live owner. A death or a stale table there, and any change elsewhere, still fail | Stops reach the starved hubs after 14 s |
| `small_path_mtu_keeps_stopped_instance_fresh.py --like-full-cut` | Open, 10 s | `--within-5-s`, fixed, also in one direction | Stricter |
| `stop_inside_bulk_write_stays_fresh_route_on_slow_link.py` | Open, 15 s | Fixed, 5 s | Stricter |
| `policed_link_delays_stop_until_bulk_write_ends.py` | Marked as fixed after one passing run, never released so | Open, with the same 5 s | It fails in 5 of 16 runs |
