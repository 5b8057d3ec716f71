# U8: 8,192 writers ended a name

**Found by** a model that read the limits.

**Symptom.** The agent refused all writes for good.

**Cause.** No writer was ever dropped.

**Fix.** [Retirement](../../design/writer-retirement.md). A name that 0.4.0 has brought to the limit recovers only if its earliest writers hold no row or setting, since it has no writer left for the rewrites.

**Tests.** `writer_retirement.rs` in the simulator, with a threshold of 8, and the soak case `name_outlives_the_limit_of_writers.py`, with 8,300 writers on real agents.
