# K43: a stop that added metadata passed every quota

**Found by** a model that tested overload.

**Symptom.** Stopping 70,000 rows with 1,000 new bytes each overfilled every table. All servers masked the owner, which could not restart.

**Cause.** One flag exempted stops from both the write rate and the quotas, whatever they added.

**Fix.** Any write that grows the owner's rows passes the quotas. Stops keep their exemption from the rate, and their priority.

**Cost.** On a full table, a stop that grows its row gets 507. `POST /v1/stop`, a delete, and a stop with unchanged fields still pass.

**Test.** `tests/faults/stop_with_metadata_bypasses_quota.py`.
