# K144: peers with a full table never sent an owner its rows

**Found by** a model that checked a record of requests against the promises.

**Symptom.** A server that had lost its disk and its table never became ready, while one of its transactions waited for space on its peers.

**Cause.** Such a peer answered that it held rows, and dropped each request for them, since its table might have a part of a transaction.
The owner waits for a live holder without a timeout.

**Fix.** The peer copies the owner's rows into private memory, applies the waiting transactions there, and answers from that copy. It also
reports their versions, so an owner whose backup lacks only those asks for them. Answering from the table would have lost an acknowledged
write, or recovered half of one.

**Cost.** One copy of that owner's rows, made in one step of the protocol thread and kept for about 5 s after the last request. A change that the
peer has dropped, such as a small transaction without space, is still not recovered from it.

**Tests.** `tests/faults/capacity/peers_with_full_tables_block_recovery.py`, also with `--large` and `--backup`, fails without the fix.
`owner_recovers_the_whole_transactions_that_wait_for_space` compares the copy with a replica that had space.
