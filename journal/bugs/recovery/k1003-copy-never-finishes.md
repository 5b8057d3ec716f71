# K1003: steady large transactions kept their owner out of the checkpoint

**Found by** a model that rewrote 4,000 of an owner's 200,000 rows twice a second.

**Symptom.** The file grew by 30 MB/s until the complete checkpoint was deleted for it. After a power loss and the loss of its disk, the owner recovered 4,000 rows.

**Cause.** A copy was discarded whenever its owner had a part of a transaction, because a replay needed consecutive pages. A rewrite that had waited long enough counted as
complete without that owner. And the complete file gave way to an unfinished one that lacked space.

**Fix.** A replay keeps the pages of each owner apart, so a copy is suspended and not discarded. It also gets a page at the end of each large transaction, since the next one can start
before any timer. A file is complete only with all owners. If one waits for table space or for a peer, files still take turns, and the oldest stays.
A rewrite may use the space up to the log's reserve. If that is too little, it is the new file that is emptied.

**Options.** Holding back the owner's next transaction would let a disk delay replication. Keeping the limit of one half for both files would keep an outdated checkpoint for good on a disk
that has space for two.

**Cost.** During a rewrite the files can take more than half of the free space. A receiver that applies one owner's transactions of over 4 MiB without any pause copies only one page for each; the default write limit leaves such pauses.

**Tests.** `steady_large_transactions_keep_owner_out_of_checkpoint.py`, `unfinished_rewrite_deletes_complete_checkpoint.py` and `rewrite_finishes_although_its_owner_is_sliced_at_every_other_slice`.
