# Tests that changed with probes and lateness

| Test | Change | Reason |
| --- | --- | --- |
| `starved_hubs_delay_no_change_between_other_servers` | Its limit is 500 ms instead of 2 s. It includes the fleet of `starved_hubs_of_the_only_region_delay_no_change`, which was expected to fail | Fixed |
| `transaction_in_parts_leaves_its_region_in_two_seconds_while_both_hubs_are_paused` | It must pass, with the same scenario and limit | Fixed |
| `the_timeout_grows_after_a_late_datagram_and_returns_to_its_base` | Deleted. `link/lateness.rs` has the tests of the new timeouts | A parent's own gaps no longer extend its timeout |
| The tests of `link/backlog.rs` and `link/standby_tests.rs`; `wire-4.txt` | New arguments and fields, with the same assertions | Hellos report lateness instead of a load class |
| `stop_arrives_in_time_although_all_uplinks_and_standby_links_of_its_owner_die` | It must pass, with the same scenario and limit | Fixed (K356) |
| `overrun_lasts_longer_while_the_node_is_late` | Replaced by `overrun_outlasts_its_backlog_by_the_time_that_draining_has_taken` | The rule has changed |
| `starved_hubs_delay_changes_despite_backlog_reports.py --bulk` | `fixed` instead of `open` | It passed 12 runs of 12, in at most 0.6 s |
