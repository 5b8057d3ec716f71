# Changed tests of the agent and the table for writer ids

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `verdicts_after_an_old_disk_undo_no_lost_write` | The row that one history stops and the other later writes as running is routed after the heal. The deleted row is absent | Both are unrouted conflicts on all three agents and in the owner's gauge. One more write of each follows, and then the old assertions | No clock orders concurrent writes. The second is **weaker than the design**, as in [the simulator's test](sim.md) |
| `lost_rows_of_a_dead_owner_are_archived_and_restored_within_the_memory_bound`, now `..._merged_and_recovered_...` | The holder has 1 row while the owner is dead, also after its restart | It has all 150,001, and so has the other replica, which is now within the memory bound too | Any replica merges both histories, so there is no archive |
| `invalid_transaction_stops_whole_at_the_first_agent_and_its_owner_recovers` | The owner opens an epoch | It creates a writer | There are no epochs |
| The faulty peers of those tests and of the audit | They send invalid transactions without a write before | They first mute an absent name | A node has a writer only after its first write |
| `released_data_directory_opens_whole_and_replicates` | The rewritten log has format 3 | Format 4 | |
| `write_is_flooded_and_acknowledged_after_its_log_write` | The first version is the Unix time | It is one more | The writer's record takes a version |
| The table's model test, `reopen_tests.rs`, `full.rs` and `app_rows.rs` | They change an owner's minimum routable version, which a reopen rolls back | They change the standings of rows, which it does not. Rows are also written with other standings | Standings replace that version |
| The table's `kill_after_any_store_of_a_migration_loses_nothing` | The table of 0.2.0; only `n1` has a minimum routable version | Also that of 0.3.0; only `rebooted-1` is of another boot | The same |
| `released_table_is_resumed_whole_also_after_an_interrupted_migration`, now in `tests/migration.rs` | A kill between two owners, on the table of 0.2.0. It compares the private delete bound and liveness | A kill before each store, on both tables, through the public interface. It compares standings, writer ids, drains and the digest, and not those two fields | The conversion has more steps |
| `migration_without_space_fails_and_continues_later` | Equal saved bytes after the second attempt | Equal members, rows and change counts, for both tables | The same |
| `reopen_reserves_the_space_for_the_migration` | Its tombstones are at version 1 | They are above a gap | Only those are kept, and they grow most |
| `late_holder_loses_to_backup_of_earlier_release.py` | Open. It waits until the start has ended with the backup's mute | It waits until the start has ended. It holds as it was, and is open with `--delete-tables` | Peers now keep mutes across their restart, so the paused peer was no longer the last holder |
| `tests/soak/operator_procedure_load.py` | A restored server has no mutes, since the script omits `muted.json` | It has its latest mutes | They are recovered like rows |
| `start_on_a_slow_link_serves_the_small_owner_and_is_stale_for_the_large_one` | During the large load the agent is ready, warns of its incomplete table, and has a fresh route to the small owner | It has that route, fresh or stale, and warns if it is ready. The route is fresh after the load. **Weaker** | A start without a table [is ready only with the rows](../design/starts-and-exits.md#ready-only-with-the-rows) |
| `single_row_and_stop_overtake_a_large_merge_on_a_slow_link` | After a start without a table, the single row is `routable` before the merge ends | It is a route with `stale=true`. The start with a table is unchanged. **Weaker** | The same |
