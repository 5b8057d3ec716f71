# K1205: a lookup's response lacked `Zroute-Order`

**Found by** a model that tested the [order of writes](../../design/write-order.md). No release has it.

**Symptom and cause.** The docs promised the header in the response to any request that has it. The fast path of lookups does not add it.

**Fix.** Only the docs changed: they promise it for writes, from which a client gets every value that it needs.

**Rejected.** Passing such lookups to the router would slow every lookup of a client that sends the header with all requests.

**Test.** `tests/faults/api/write_after_lookups_has_order_header.py`.
