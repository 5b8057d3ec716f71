# Large merges, concurrent large writes and slow starts mask healthy owners

**Open, not attempted.** Found by the models that wrote and measured these parts. The figures are theirs.

| Condition | Effect | Cause |
| --- | --- | --- |
| A catch-up of over 48 MiB of one owner | That owner is masked until it ends | [Pages above the staging limit](../../design/snapshot-streams.md) go into the table, where lookups must not see them in part |
| Incomplete transactions of over 96 MiB together, compressed | The next owner is masked until sync delivers its write | [The memory bound](../../design/bulk-streams.md) |
| 192 of 240 agents restart on shared hosts | Ready after 7.6 s, so tables are stale after 5 s | [CPU for validation](../../design/mass-restart.md) |
| A cold start with an owner of 250,000 rows on saturated hosts | It is unrouted for up to 29 s | [CPU](../../design/cold-start.md) |

The first two need staging in the table's file, and the others more throughput.

**Test.** `merge_above_the_staging_limit_masks_no_owner` shows the first, and is expected to fail.
