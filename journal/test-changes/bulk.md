# Tests changed with the write path

| Test | Change | Reason |
| --- | --- | --- |
| `largest_owner_is_served_merged_and_recovered_within_the_memory_bound` | Before its first merge it deletes the checkpoint with the table. A new first step restarts with the checkpoint. No assertion has changed | The checkpoint now has each transaction of under 4 MiB as soon as it is applied, so the restarted agent merged no page |
| The simulator's disk, and the fixture of `bad_input` | An append keeps the file that will replace the log | Appends now take turns with a compaction's pages |
