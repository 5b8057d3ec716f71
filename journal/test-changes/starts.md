# Test changes for starts, exits and the live boot

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `minority_that_reboots_late_in_a_cut_does_not_count_itself_as_the_fleet`; the healthy disk of `first_server_that_reboots_right_after_the_second_has_joined_waits_for_it` | After 60 s: not fresh, a write is refused | A write is accepted after 14 s and routed. Not fresh at any of the next 60 seconds, and not ready. The first also restarts with that table | A reboot accepts writes without a quorum |
| `removal_of_dead_members_ends_the_wait` | The owner reboots on its current disk | It starts from a backup | Only that start still waits beside a ready neighbor. `reboot_beside_a_ready_neighbor_turns_fresh_although_most_members_are_dead` has the reboot |
| `region_that_is_cut_off_admits_its_own_server_after_a_peer_restart`, `link_record_of_an_unfinished_start_in_an_earlier_boot_changes_no_route`, `clone_that_has_joined_across_a_cut_changes_no_route_at_the_heal`, `start_dials_its_only_peer_although_a_clone_of_that_peer_has_connected_first`, `clone_shows_a_stop_or_is_fenced_within_two_seconds_after_the_original_resumes` | Expected failures | Must pass | K511, K163, K11, K391, K520 |
| The unit tests of `lifecycle` | The event `Published` | `Published`, then `Ready` | They are two steps now |
| The simulator's `is_starting_in_minority` | Ends when the table is published. Any resumed table ends it | Ends with `Event::Ready`, also across restarts with that table | A table is now published before the quorum. The other checkers treat it as ready from its publication, which is earlier than before |
| The four scripts with `outdated_record` or `saved_death` in `recovery/` | The owner's first start is a reboot, which must stay unready | Its `members.json` is deleted first | The setup needs an unfinished start, and a reboot now finishes beside a ready peer. The verdicts are unchanged |
| `late_holder_drops_mutes.py` | Two peers restart | They also lose their tables | Tables now keep mutes, so the paused peer was not the last holder |
| `unmute_during_start_loses_other_mutes.py` | An unmute is accepted while all peers pause | It is refused then, and repeated until it is accepted | An unmute is a write. The verdict is unchanged |
| The cases of K471, K483, and K14 with `--restart` | Open | Fixed | They hold |

## Unverified rows

[The design](../design/unverified-rows.md) changes two outcomes: a start without a quorum accepts writes, and rows from an old or empty disk wait for every member.

| Test | Old | New |
| --- | --- | --- |
| The simulator's checker of conflicts | A conflict needs a concurrent write | Or a write from before a start without a table that had a reason to distrust its disk, until all members have been connected for 20 s or have converged |
| `old_disk_in_a_minority_waits_for_the_heal`, `regional_peer_that_has_missed_the_last_writes_is_no_quorum` (both renamed) | With a peer, not fresh and no write after a minute | No inherited row is routed at any 10 ms of that minute, and a new write is. Alone, the old assertion stays |
| `removal_of_dead_members_ends_the_wait` | A removal makes the start fresh | Two removals route its inherited rows |
| `region_that_is_cut_off_admits_its_own_server` | A backup routes row 1, and not the stopped row 0 | Row 0 is `stopped`, and row 1 is routed only after a write |
| `lost_stop_yields_to_a_later_start_that_the_owner_recovers_afterwards` | Only row 1 is routed during the cut | Row 0 is `stopped`, and none is routed. The final assertion stays |
| `owner_whose_holder_falls_silent_serves_its_backup_and_no_loaded_row` | The backup's rows are routed | Exactly those are held, and none is routed |
| `owner_without_a_quorum_is_unrouted_until_it_is_ready` | Masked after 25 s | Deleted, since that start now ends. Its scenario is `running_instances_stay_routed_through_a_start_without_a_table_in_a_minority`, formerly an expected failure. Two tests of interrupted starts cover the mask |
| `verdicts_after_an_old_disk_undo_no_lost_write`, `restart_after_unsaved_verdicts_drops_no_lost_row` | Their setups need leases and checks of inherited rows | The owner starts before its peers, or from a snapshot. Same assertions |
| `flood_record_of_unfinished_start`, `refused_process_exits_while_the_survivor_waits_for_a_quorum` | Their setups need a start that is not ready beside a ready peer | The start is interrupted after 2.5 s, or the peer has rebooted. Same assertions |
| `outdated_removal_reverts_drain_of_restored_server.py`, `restart_after_unsaved_verdicts_drops_the_lost_rows.py` | Their setups expect a backup's row to be routed during a cut | Each writes the row first. Same assertions |
| `verdict_beside_lost_deletes_unroutes_healthy_row.py` | An empty disk, whose inherited row is no longer checked | A snapshot of the disk. Same assertion |
| The simulator's checker of durability | An owner keeps each revision that it has shown | Except one that a removal may hide, as at its first table. A replacement beside a lagging peer is now fresh before the removal arrives |
| `writer_of_a_later_boot_hides_a_confirmed_owner_before_its_link_record_arrives`, now `change_of_...` | A writer's record hides the owner | The record alone does not, and its first change does. A copy of a live server announces a record too (K11) |
| `restart_with_saved_death_gives_fresh_empty_answer.py`, both `outdated_record_gives_*.py` | Their setups interrupt a start after 10 s, when it can now be ready | They interrupt it 1 s after its name check. Same assertions |

## Two tests on real agents

| Test | Change | Reason |
| --- | --- | --- |
| `verdicts_after_an_old_disk_undo_no_lost_write` | The owner starts from a snapshot instead of a backup. The assertions are the same | A backup's rows are not routed while the holder is cut off |
| `owner_serves_no_part_of_a_recovery_whose_holder_dies` | It expects a conflict after the rollback, writes the row again, and then makes the earlier checks | The dead holder may have the row's stop |
