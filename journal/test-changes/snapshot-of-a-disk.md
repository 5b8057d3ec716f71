# The fleet library's snapshot of a disk

`Disk::Snapshot` stands for a restored disk that an agent cannot tell from the current one. It copied the log with its modification time, which the fix of K1144 recognizes as a copy.
`verdicts_after_an_old_disk_undo_no_lost_write` then never reached its scenario, since the old rows waited for their holder.

The restore now writes the log's bytes again, so that its two times are equal as on a real snapshot. No assertion has changed.
