# K1037: a stop that had failed counted toward `max-route-removal`

**Found by** a model that tested the API.

**Symptom.** With 30%/60s, a stop of 25 of 100 instances got 507 on a full disk. Its repetition then got 409 for a minute, while all 100 stayed routed.

**Cause.** A write was counted at its admission, and nothing undid that when the log refused it.

**Fix.** Each write carries what it has added to the count, also while a stalled disk puts it back in the queue. Both paths that fail an admitted write subtract that.

**Rejected.** Counting at the acknowledgement would let concurrent writes exceed the limit together.

**Cost.** 24 bytes for each pending write.

**Tests.** `tests/faults/api/failed_stop_uses_up_route_removal_limit.py`.
