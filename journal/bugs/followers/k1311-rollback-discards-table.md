# K1311: a follower that returned to 0.4.0 discarded its table

**Found by** a model that tested the fix of [K1043](k1043-own-fleet-is-refused.md).

**Symptom.** With a lagging upstream it then routed for 4 s to an instance that it had seen stop.

**Cause.** The key fingerprints were in the table's state, which 0.4.0 compares whole.

**Fix.** They are in each owner's state, which a follower of 0.4.0 does not read. A table without owners needs none, since it accepts any upstream of its cluster.

**Cost.** One copy for each owner, and one comparison for each owner and pong.

**Tests.** `follower_rollback_discards_table.py`, `upstream_without_a_common_writer_needs_the_last_key_also_after_a_restart`.
