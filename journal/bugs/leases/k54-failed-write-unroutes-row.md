# K54: a failed write unrouted the healthy row

**Found by** a model that tested the API with disk faults.

**Symptom.** A write that moved a checked row to another app got 507. The row kept its app, but was `unhealthy` everywhere until
a new check had passed.

**Cause.** The monitor took "no check has finished yet" from the planned write, and after the rollback stored it as a result.

**Fix.** That of [K51](k51-verdict-follows-uncommitted-write.md): the monitor sees only stored rows. A check without a result also
never changes the stored one.

**Cost.** A first check starts after the write's sync instead of during it.

**Tests.** `failed_write_leaves_the_verdict_and_the_check_of_its_row`, and `tests/faults/leases/failed_write_unroutes_healthy_instance.py`.
