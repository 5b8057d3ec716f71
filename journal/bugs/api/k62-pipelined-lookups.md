# K62: pipelined lookups left the lookup threads

**Found by** a model that tested the API.

**Symptom.** After one burst of over 2,048 bytes, all lookups of a connection ran on the threads of writes, listings and watches.

**Cause.** A request that was split over two reads counted as one that only hyper can answer.

**Fix.** The connection keeps an incomplete request for as long as it can still become a lookup, up to 16 KiB. Only a complete
request extends the idle timeout, so a client that sends single bytes cannot keep the connection.

**Cost.** The remainder of a read is parsed once more. Not measured.

**Test.** `tests/faults/api/pipelined_lookups_leave_lookup_threads.py`, which fails without the fix.
