# K1072: consecutive large writes masked a correct owner

**Found by** a model that tested the limits of writes.

**Symptom.** During eight writes of 57 MB, a peer quarantined one as `over_budget` and masked the owner for up to 22 s, also if the client waited for each to propagate.

**Causes.**

1. A node that has its parts from the owner remembers them only once it forwards them. A second copy of one part, during the validation or the apply, reserved the whole
   transaction again for 5 s. So did the beginning of a transaction that sync had delivered.
2. One owner's budget of 72 MiB counted decompressed bytes, so a transaction of 52 MB could not wait for the end of the previous one.
3. A transaction without memory masked its owner at once. That rule is older than the summaries of stops.

**Fix.** A part of a transaction that waits for validation or application is a duplicate. Incomplete transactions whose versions the replica has give way. A transaction in
parts may exceed its owner's budget, since its compressed bytes have their own. One that still finds no memory is reported and fetched, and masks only through an overdue stop.

**Cost.** Such a transaction's stop is routed until its deadline of 5 s, as that of a lost transaction is. Before, the owner was masked at once.

**Limit.** Nothing slows an owner to the rate of the slowest link. If it writes faster for long, a link drops transactions, and a fetch of over 48 MiB masks the owner while it is stored.

**Tests.** Three in `crates/zroute-proto/tests/bad_input/parts.rs`, and `tests/soak/consecutive_large_writes_quarantine_healthy_owner.py`.
