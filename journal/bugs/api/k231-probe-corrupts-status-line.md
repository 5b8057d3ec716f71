# K231: a half-closed write got the status line `HHTP/1.1`

**Found by** a model that tested the clients' interfaces. The fix of [K57](k57-abandoned-write-undoes-stop.md) caused it.

**Symptom.** About 0.4% of writes with `Expect: 100-continue`, sent without waiting and then half-closed, committed but got an unparsable response.

**Cause.** `100 Continue` took the probe's byte as its first one. Before the rest of it was written, the next probe sent another.

**Fix.** No probe is sent while any output is unflushed.

**Cost.** Such a probe waits for the flush.

**Tests.** `probe_is_not_sent_within_an_interim_response` and `tests/faults/api/half_closed_write_gets_corrupt_status_line.py`, which failed before the fix.
