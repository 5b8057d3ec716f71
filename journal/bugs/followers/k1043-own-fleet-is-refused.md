# K1043: a follower refused its own fleet once all known writers had left

**Found by** a model that tested followers.

**Symptom.** It stayed stale until its table was deleted.

**Cause.** A common writer was the only evidence of the same fleet.

**Fix.** Each pong carries the fingerprints of the upstream's keys, which the read-only token could already read. The table keeps the last ones, and a common fingerprint is evidence too. A refusal now takes the departure of all writers and a whole key rotation during one absence.

**Cost.** About 11 bytes in each pong. The first place for the fingerprints caused [K1311](k1311-rollback-discards-table.md).

**Tests.** `follower_refuses_own_fleet_after_writers_leave.py`, `upstream_without_a_common_writer_needs_the_last_key_also_after_a_restart`.
