# K1030, K1031, K1032: the history followed the order of application

**Found by** a model that sent a small write beside a large one.

**Symptom.** A revert succeeded and routed an old address (K1030), or restored none of 1,500 routes (K1031). A kill made all earlier reverts fail (K1032).

**Cause.** An owner applies a large transaction in slices, and a small one or a verdict overtakes it. The superseded change of the earlier transaction had no record,
the later one's earlier row was not its predecessor, and a frame's highest version did not mean that all lower ones were in it.

**Fix.** A frame now has all versions between its ends. The node withholds its records while a change is overtaken, and also records the changes without an effect.
A reader sorts each frame by version, and gives each change the row of the previous version. After a kill, the log has all that was withheld.
A listing includes the withheld records, and a revert waits for them as for any concurrent write.

A frame of 0.4.0 with a version below its start counts as a gap, since it can lack changes.

| Option | Why not |
| --- | --- |
| Apply own transactions in order | A stop would wait for 250,000 rows, and a verdict for a stalled disk |
| A gap at each overtaking | Ordinary load would end all reverts |
| Sort on the protocol thread | It would decode and hash a whole large transaction in one step |
| Sort across frames when reading | The start could not tell which lower versions a kill has lost |

My first plan recorded only superseded upserts. But the delete of an absent row also matters, if it has overtaken the row's creation.

**Cost.** Each read decodes the records once more. Deletes of absent rows take a record. Overtaking that lasts for more than half of `history-disk-mib` leaves a gap.

**Tests.** `history_differs_from_order_of_versions.py` compares the history and reverts with a model, under concurrent clients, large transactions, verdicts and kills.
`own_records_of_any_order_are_sorted_to_those_of_the_order_of_versions`, `revert_restores_row_from_before_overtaken_transaction.py`,
`revert_by_actor_misses_overtaken_transaction.py` and `kill_after_overtaking_write_leaves_history_gap.py`.
