# K1042: a follower hid the rows of a restored server for good

**Found by** a model that tested followers.

**Symptom.** After a restore with a clock that was behind, the rewritten rows were never routed on a follower.

**Cause.** The follower compared the versions of different writers, which say nothing about their order.

**Fix.** A row is older only if it has a lower version of the same writer, or if the follower had seen its dot before. Any other row replaces one that the fleet has lost, as on an agent.

**Rejected.** Sending each writer's record would give the agent's exact order, but not with an upstream of 0.4.0.

**What remains.** A row whose last change is lost for good stays hidden until it is written with a new version (K1272).

**Tests.** `follower_hides_rows_rewritten_after_restore_with_clock_behind.py`, `row_of_a_new_writer_replaces_a_lost_one_with_a_higher_version`.
