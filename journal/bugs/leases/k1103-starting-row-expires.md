# K1103: a repeated write made a `starting` row `expired`

**Found by** a model that tested the release.

**Symptom.** The repetition took a version, and the history showed an expiry.

**Cause.** Any monitored row without a running lease counted as expired, and only running rows are renewed.

**Fix.** Only a running row can stay expired.

**Tests.** `repeated_write_expires_lease_of_starting_row.py`.
