# A faulty peer can stall gossip, and memory budgets add up

**Open, not attempted.** Found by the models that wrote these parts. The figures are theirs.

| Condition | Effect | What a fix needs |
| --- | --- | --- |
| A holder of the cluster key [sends messages of the largest size](../../design/bad-updates.md) | Flooding stalls for about 1 s in every 3. Lookups do not | A decoder for control and sync messages that works in slices |
| [A largest commit, another being received and slow watchers](../../design/bulk-streams.md) at once | Over 128 MiB of memory; 2,000 stalled watches alone add about 160 MiB | One budget for all holders |
| [A largest group commit in the log](../../design/log-streaming.md) | A start reads up to 192 MiB at once | Replay of a frame in parts |

A group commit cannot simply become several frames under one sync: the reader takes any later frame as proof that an earlier one was synced,
so a power failure could look like corruption.

**Test.** `replay_holds_less_than_half_of_a_large_group_commit` shows the last row, and is expected to fail. The other two have none.
