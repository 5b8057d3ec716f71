# Tests of `zroute-proto` that changed with writer ids

Most tests changed only in how they build a header, a set of versions or a snapshot. These changed an assertion.

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `data/replica_tests.rs` | One disk loss drops nothing, and several expose no superseded row | After every step: no lost write or drain, no undone stop, no outdated address, no decreasing version. After a heal: equal replicas, no conflict among ordered writes, and one write ends any | The old oracle was the order of versions. The new one is real time, with two hosts at once |
| `replica_keeps_its_age_unless_it_has_changed_since_the_last_save` | | Deleted | Replicas have no age |
| `restart_behind_a_gap_remembers_every_delete` | A journal below 100 bytes | Below 740 | It keeps 64 tombstones |
| `table_whose_restore_panics_is_not_resumed_again` | A callback panics | The log's reader panics | The callback is gone |
| `gap_asks_for_a_fetch` | The target is all versions | It is the missing ones | |
| `recovery_after_the_start_lasts_until_its_rows_are_merged` | The merge waits one interval | It waits one step | The start opens no epoch from which to keep a distance |
| `checkpoint_has_the_rows_that_verdicts_replace_while_it_waits_for_the_disk` | A drain causes the checkpoint | The test requests it | A drain is a transaction |
| `load_that_no_peer_continues_is_rolled_back` | A later epoch ends the load | Refusals of all neighbors do | |
| `repair_replaces_wrong_rows_page_by_page` | The node takes the owner's rows | `rows_that_differ_under_equal_dots_are_reported_to_their_owner_and_merged_with_the_neighbor` | Taking them undoes a stop after a revert. The simulator's reverted hosts test the owner's part |
| `transaction_of_an_earlier_epoch_is_not_forwarded_and_is_reported_if_invalid` | It is not forwarded | One of an unknown writer is forwarded if valid, and not applied | No history is obsolete |
| `peer_cannot_exhaust_the_versions_of_a_joining_node` | Its epoch is low | It has ended its join, and has taken no version | |
| `log_of_format_3_restores_the_rows_that_it_was_written_with` | Not separate: the table's digest | Rows, standings and versions | The digest covered write times |
| `replicas/successors_tests.rs`, 8 tests | Entering a later epoch without a merge | `transaction_of_an_unknown_writer_waits_for_its_record_and_keeps_the_owner_routable` | A replica follows all writers at once |
| `data/recovery_tests.rs`, 6 tests | Which of two histories wins, by write times | The properties in `data/replica_tests.rs` | Neither wins |
| `reopen_refuses_a_missing_foreign_truncated_older_or_shared_file` in `zroute-table` | A group-writable table is refused | It loses that permission, and opens | The start on a Kubernetes volume was fixed that way |
| `file_above_the_size_of_a_transaction_is_validated_whole_and_applied_in_a_series` in `zroute` | A replacement takes 5 transactions | 6 | Its deletes have their own, so that they can go first at a quota (K652) |
