# Changed tests and checkers of the simulator in 0.4.0

A model derived each new outcome from the design of writer ids. "Conflict" means listed, unrouted and with that verdict, on every node.
Renames that only drop the word "epoch" are left out.

## Scripted tests

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `concurrent_histories`, all | The later write by the clocks wins. A repeated start was an expected failure | Exactly the disputed keys are conflicts, in both orders, with either survivor and with clocks a day apart. One more write ends them. Two starts route to the survivor's. A drain beats an undrain in both orders | No rule reads a clock |
| `disks`: `*_recovers_versions_that_are_held_only_across_a_partition` | A new version is above the lost ones, and the deleted key is absent | The stopped and the deleted key are conflicts | A writer starts above what it has seen |
| `verdicts_after_an_old_disk_undo_no_lost_write` | The deleted key is absent. It waits for a higher version | That key is a conflict. It waits for the expiry | A verdict rewrites its row, so it is concurrent with the lost delete. **Weaker than the design**, in which the row stays deleted |
| `isolated_owners`: three tests with a clock behind | Lost rows that the new run deleted or replaced are absent | They are conflicts. The routes are the same | The delete did not know them |
| `lost_rows_are_recovered_after_sixty_restarts_with_writes` | Under 60 version ranges | Exactly 2 writers | A restart creates none |
| `inferred_deletes`: deletes and replacements on an empty disk, and before a checkpoint; `replacement_on_an_empty_disk_also_*` | The backup's rows are absent | They are conflicts. The routes are the same | The same |
| `failed_write_in_a_closed_gap_is_reverted_whole`, `failed_write_in_a_backup_does_not_take_effect_in_part` | It is reverted; either outcome | It takes effect whole exactly if the backup's log has all of it | No gap is closed |
| `failed_write_in_a_backup_does_not_list_a_row_that_was_deleted_since` | An expected failure | The row is a conflict exactly if the backup has the failed write | It is concurrent with the delete |
| `backup_of_a_removed_member_*`, `backup_from_before_the_first_of_two_removals_*`, `running_backup_*`, `removal_of_a_replacement_*` | All earlier rows are unroutable | The stop is recovered, and the other rows stay routed | A removal deletes nothing |
| `handover_of_many_deletes_puts_no_row_in_doubt`, and the case of 97 deletes in `removal_of_a_replacement_undoes_no_stop_among_many_changes` | The concurrent row is routed; no row is | Only the concurrent row is a conflict | Over 64 deletes |
| `handover_keeps_the_running_rows_that_the_replacement_has_recovered` | The later `running` wins over `draining` | Conflicts until written again. The stop and the delete outlast the exit | No rule reads a clock |
| `returning_host_*` | A refused start loses its row; no wrong clock with a drain | The row arrives; all variants | A refused start offers its writes |
| `removal_on_the_other_side_of_a_cut_purges_no_later_write` | All rows reappear at the heal | The dead member stays unlisted. Its backup gets all rows, and an empty disk only the later one | A removal hides the versions that it has seen |
| `replacement_recovers_a_hidden_drain_from_after_the_removal`, and K362's expected failure | The clocks decide | A drain that the replacement did not know when it wrote never applies to it, with four clocks | No rule reads a clock |
| `removal_by_a_node_without_a_copy_*` | Expected failures: the rows are routed | They are conflicts | The removal names no version |
| `return_of_an_owner_whose_lost_rows_are_saved_outside_the_table_*` | The holder lists nothing meanwhile | Both nodes list the row, and the owner recovers it | There is no archive |
| `reboot_unroutes_the_rows_before_the_merge_*` | The owner is not even last known | No row of it serves | Each row has a standing |
| `paged_transfers`: lost queries | The query is lost on its second hop, which a delay of 1 s proves | The reply is lost on the last hop, and no page arrives during the fault | The relay now holds the rows too |
| `rollback_of_a_late_recovery_*` | The write comes during a load | It comes after 10 staged pages | Only a start loads pages |
| `holders`: two waits for an epoch | A new epoch | The phase after the recovery | There is no epoch |
| `purges_of_large_owners_have_pauses_between_them` | After removals | After the retention period | A removal purges nothing |
| `healthy_route_checker_detects_a_missing_route_seconds_after_an_unmute`, `availability_checker_detects_a_renewal_by_a_fenced_process` | A hidden mute; a full disk delays the exit | A hidden owner; a delay and a cut prolong the exit | Mutes are writes; there is no handover |
| `one_of_two_copies_of_a_memory_exits_after_a_heal_and_both_stops_hold`, new in this release | Both rows are `stopped` | Both are listed and unrouted | A replica's merge can drop a colliding stop before the survivor compares it. The row is then a conflict |
| Expected failures that now pass | K15, K18, K92's lost queries, K147's earlier writes, K350, a row lost with a disk snapshot | Ordinary tests | |

Seeds with an odd tens digit have extra faults from seed 0 on, formerly from 10,000, and of ten kinds. Clock steps now also meet disk losses in the other seeds.

## Checkers

Removed exemptions: all order checks after a duplicate name; P2 and P6 after unordered runs; rows that vanish or are unrouted after a removal and a
disk loss; a removal as a reason to forget a stop; drains after a disk loss; P7 for a duplicate name; the rows and liveness of a name whose clone survives.

| New exemption | Reason |
| --- | --- |
| One version may name two values after a fork, or for a write without an answer | Concurrent writers count from the same version |
| A version may decrease on a node that lost its table, after a fork, unless a settled peer has it | The write that raised it may have no copy left |
| A row from before a removal may be hidden or a conflict once its name has forked | A new data directory accepts the removal |
| A refused start need not leave its writes after a disk loss, and a first table need not have those of a running namesake | The fleet may know no writer of that disk; the namesake can write at any time |
| Two copies of one memory need not meet without a third node | Each takes the other's hello for its own |
| A deleted row with a lease or check may be listed again as a conflict | See `verdicts_after_an_old_disk_undo_no_lost_write` |
| A delete need not be part of its transaction if no acknowledged write has restored the row, or after a fork | A replacement deletes only rows that exist. Seed 290184637 of 0.3.0 was this false alarm |
| From a revert until convergence, the name's order is not checked. Then each last write of the survivor is, unless a table was lost since the snapshot | Two contents have one version, and nobody can know before they meet |
| P7 does not count the observer's own suspension, nor does the 5 s after which an isolated node must know that | It cannot measure that |
| A row may be routed after a concurrent stop, if a running row of another boot may have superseded that stop | The stop is then causally undone, and a running row of another boot blocks no route |
| A mute or drain is not checked while a failed, lost or concurrent write of it may hold | Mutes are writes |
