# K1018: two slow readers of the history made every revert fail

**Found by** a model that tested the API.

**Symptom.** While two clients with read access read `/v1/history` at 40 KiB/s, each revert got 503 after 5 s. So did every further
read of the history, and `explain` of a deleted row took 5 s and lacked its history.

**Cause.** Reads and reverts shared two permits, which bound the copies of the history in memory. A stream held its permit until its
client had read the last line.

**Fix.** Reverts have two permits of their own. A stream that has waited 2 s for its client in all breaks as soon as another read waits
for a permit, by the rule and the code that large listings already had.

**Rejected.**

- Eviction alone: a revert would still wait 2 s for each pair of readers ahead of it in the queue.
- Separate permits alone: the operator reads the history before a revert, and that read would still fail.
- Encoding the whole response first frees the permit, but its text is larger than the frames, and nothing would bound it.

**Cost.** Up to four copies of the history in memory, where there were two.

**Tests.** `slow_readers_of_the_history_block_neither_a_revert_nor_another_reader` and `tests/faults/api/slow_history_readers_block_revert.py`.
