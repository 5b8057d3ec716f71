# A kill left a part of a transaction

**Found by** models that tested storage, the documented limits and the runbook of 26a8a18.

**Symptom.** A restarted receiver gave half of a deployment as a fresh answer, and served it to peers. An owner that was killed within a
bulk write and lost its log published some thousands of its 100,000 rows for good.

**Cause.** A restart committed whatever had been stored. And each slice of a large transaction records its own versions, so only the log knew the rest.

**Fix.** A commit is now [atomic across a kill](k28-kill-drops-owner.md). An owner also keeps each sliced transaction, compressed, in its
table until the last slice, and a restart completes it. Rolling it back would undo stops that lookups have seen. A first
version also kept the transaction in private memory, and took 164 MiB where the bound is 128.

**Cost.** One copy of the compressed transaction, and its table space meanwhile. Rows take precedence over that copy.

**What remains.** A part of a transaction above 1,000 changes can stay if no whole copy survives: the owner loses its log, its table is
full or lost too, and no peer has applied all of it.

**Tests.** `kill_before_the_commit_rolls_back_rows_and_versions`, `restart_reveals_part_of_a_transaction.py` and `kill_during_bulk_write_and_lost_log_keep_half_of_it.py`.
