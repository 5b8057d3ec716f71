# K230: a write is acknowledged before it fits in a full table

**Found by** a model that compared the documents with those of 0.2.0, which said that such a write is acknowledged only once it fits.

**Symptom.** Another program fills the table's file system, and expiring leases enlarge the server's rows. A stop then gets 200, while the owner's
lookups of its rows are stale.

**Cause.** The second fix of [K48](k48-stops-on-full-table.md) chose that. Writes that add or change running rows get 507 in this state, so it concerns stops, deletes and drains, and
writes that were admitted just before the space ran out.

The stop itself needs no space. What did not fit were the verdicts before it: each adds the dot of the client's write to its row, and own changes are copied together or not at all.

**Fix.** The table holds 32 bytes for each own row with a lease or a check. A reservation that can route a row must leave them free, and one for an unrouted row may use them. So
the only changes that the agent makes by itself and that must not wait, expiries and failed checks, always fit.

| Rejected, by reasoning | Why |
| --- | --- |
| Pad each record to the size of its verdict | Up to 32 bytes for each such row on every server, instead of on its owner |
| Keep the owner routable while only withdrawals are missing | Lookups would be right, but watches and listings read rows and would miss the stops |
| Attempt the copy without held space | It succeeds only while an earlier reservation has left a margin, which other rows use up |

**What remains, and why no design avoids it.** A change that routes a row can still be committed without space: it was admitted just before another program filled the file system, or a check passes again. Lookups read only the table, so
a fresh answer would lack a route of an acknowledged write; they must be stale. A later stop can be refused, left unanswered or acknowledged. Refusing it leaves a stopped instance routed everywhere, and leaving it unanswered is K48.
The acknowledgement loses nothing, and its routes end on the owner too.

**Tests.** `stop_gets_no_reply_after_expiries_on_full_table.py --lookup` failed before the fix, also with `--exhausted`. `held_space_lets_unrouted_rows_grow_in_a_full_table` covers the table.
