# A checkpoint resolves a domain whose delete was shown

**Found by** a model that tested the checkpoint from the documents, on real agents.

**Symptom.** After a power loss of all servers within a second of a delete, and while the owner stays down, `/v1/hosts` resolves the deleted row's domain in a fresh answer.
Listings omit the row, and `explain` and `/v1/apps` count it. If a starting peer has the delete, the answer was wrong for under 0.2 s.

**Cause.** A restored replica's rows enter the host index, and `find_host` takes an exact match as certain, whatever the visibility of its owner.

**State.** Open. The index has no owners, so a lookup cannot tell which rows are unconfirmed. Making every exact match stale while any restored owner is unconfirmed would
let one dead server fail all domains. Unconfirmed rows could instead stay out of the index, as they did before the checkpoint.

**Test.** `tests/faults/recovery/checkpoint_resolves_deleted_host.py`. It restores earlier copies of the checkpoints. Without those copies, kills directly after the delete showed it
in 2 of 2 runs at about 40 writes a second, and in none of 5 with at most one other write.
