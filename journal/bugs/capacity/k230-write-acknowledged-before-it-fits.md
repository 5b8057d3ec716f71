# K230: a write is acknowledged before it fits in a full table (open)

**Found by** a model that compared the documents with those of 0.2.0, which said that such a write is acknowledged only once it fits.

**Symptom.** Another program fills the table's file system, and expiring leases enlarge the server's rows. A stop then gets 200, while the owner's
lookups of its rows are stale.

**Cause.** The second fix of [K48](k48-stops-on-full-table.md) chose that. Writes that add or change running rows get 507 in this state, so it concerns stops, deletes and drains, and
writes that were admitted just before the space ran out.

**Why it stays.** Such a write can be refused, left unanswered or acknowledged. Refusing it leaves a stopped instance routed everywhere. Leaving it
unanswered is K48, and the waiting writes then use up the bound on pending ones, so that later stops are refused. The acknowledgement loses nothing: the write is durable,
peers have it, its routes have ended on the owner too, and no fresh answer lacks it.

**Test.** `tests/faults/capacity/stop_gets_no_reply_after_expiries_on_full_table.py --lookup` is expected to fail.
