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
