# K1204: an abandoned `suspended` write with `Zroute-Order` undid a later delete or stop

**Found by** a model that tested the [order of writes](../../design/write-order.md). No release has it.

**Symptom.** The deleted row returned as startable, so a proxy started the instance.

**Cause.** `suspended` counted only as a stop, which no order refuses.

**Fix.** It is still recorded as a stop, and is now also refused like a start.

**Rejected.** A second record, so that a later suspension refuses no earlier one. That refusal is harmless, because the row has no route after the later one.

**Cost.** A `suspended` write with the header can get 409, as with `0` or after a restart, and its client must then repeat it.

**Test.** `tests/faults/api/ordered_suspend_undoes_later_delete.py`, also with `--stop`.
