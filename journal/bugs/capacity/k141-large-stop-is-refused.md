# K141: a stop of rows with over 64 MiB gets 413

**Found by** a model that checked recorded histories.

**Symptom.** One `POST /v1/stop` of 70,000 rows with 1,000 bytes of metadata each gets 413, although its body has 1 MiB. Nothing changes.

**Cause.** A stop is replicated as its whole row, and a transaction has at most 64 MiB.

**Fix.** The owner validates the whole stop, plans it as several transactions, and logs them in one write. A stop that named a stopped row
of an earlier process also counted against the write rate, and could get 429. It no longer does.

**Rejected.** A change that carries only the state would have no meaning for a replica that lacks the row's previous version, and replicas apply
changes in any order. The split was first rejected too, for the costs below, but a refusal leaves stopped instances routed, which ranks higher.

**Cost.** A crash during that log write can keep only the first transactions; the client then has no reply. A peer that gets over 72 MiB
faster than it applies them masks the owner until it has fetched the rest. A stop of 70,000 such rows masked nothing, and one of
200,000 rows with random metadata did. The owner holds all of the rows in memory once more, at most 300 MiB, and other writes get 429 while over 192 MiB wait for the disk.

**Tests.** `tests/faults/capacity/large_stop_is_refused_as_too_large.py` and
`stop_that_includes_a_stopped_row_of_an_earlier_process_is_exempt_from_the_write_rate`.
