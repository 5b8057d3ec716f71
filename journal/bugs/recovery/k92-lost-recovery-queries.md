# Lost queries slowed a recovery more and more

**Found by** the model that traced [seed 140726457](../../measurements/open-seeds.md#140726457-a-recovery-under-corruption).

**Symptom.** A holder masked a healthy owner for over 20 s, because the owner's queries for its lost rows were dropped beyond their first hop.

**Cause.** The retry timeout was 3 s plus twice the previous page's delay, and that delay counted from the first of the repeated queries. So each loss about tripled the wait after the next one.

**Fix.** A query carries its time since the first one, and the page echoes that, like a TCP timestamp. The delay counts from the query that was answered.

**What failed.** Counting from the last transmission needs no field, but repeats queries to a holder that is only slow, which an existing test forbids.

**Cost.** One byte or more in each page and each request for one.

**What remains.** Each lost message delays the recovery by 3 to 5 s, so five of them still add up to 20 s. The old seeds 4021089, 3076654 and 466485 no longer
give their histories, and were not traced.

**Test.** `lost_recovery_queries_do_not_extend_the_retry_timeout` loses three queries in a row. It failed before the fix.
`recovery_that_loses_six_queries_ends_in_twenty_seconds` is expected to fail, and takes 30 s.
