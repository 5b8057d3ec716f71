# The fleet library's snapshot of a disk

`Disk::Snapshot` stands for a restored disk that an agent cannot tell from the current one. It copied the log with its modification time, which the fix of K1144 recognizes as a copy.
`verdicts_after_an_old_disk_undo_no_lost_write` then never reached its scenario, since the old rows waited for their holder.

The restore now writes the log's bytes again, so that its two times are equal as on a real snapshot. No assertion has changed.

A model that did not write the change read it, and found it as strict. It named two scripts that need the same write, and these now use `restore_snapshot`:
`snapshot_in_minority_routes_stopped_instance.py` had become equal to its control, and `verdict_beside_lost_deletes_unroutes_healthy_row.py` could not reach its scenario.
