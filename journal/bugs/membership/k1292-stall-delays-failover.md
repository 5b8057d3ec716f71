# A stall delays the failover that follows it (K1292)

**Found by** a model that tested the fix of K1070, on 45e7f44d. **Open.**

**Symptom.** After a stall of 0.6 s, the relay around a partial cut took 3.4 s instead of 1.5 s. Killing a region's hubs after a stall masked healthy owners in two of five runs, against none of four before.

**Cause.** [Reported lateness](../../design/late-nodes.md) extends a link's timeouts, while the deadline of a stop stays. 03625374 has shortened some of those, and the scripts have not run since.

**Tests.** `stall_before_partial_cut_masks_healthy_owner.py` and `late_survivors_of_rack_failure_lose_each_other.py` in `tests/soak`.
