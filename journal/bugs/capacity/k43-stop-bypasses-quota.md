# K43: a stop that added metadata passed every quota

**Found by** a model that tested overload.

**Symptom.** Stopping 70,000 rows with 1,000 new bytes each overfilled every table. All servers masked the owner, which could not restart.

**Cause.** One flag exempted stops from both the write rate and the quotas, whatever they added.

**Fix.** Any write that grows the owner's rows passes the quotas. Stops keep their exemption from the rate, and their priority.

**Regression.** A model that tested the fix found that, at the quota, a stop with the metadata `{"reason": "oom"}` got 507, and its instance stayed
routed. Such writes now have limits of their own, between the owner's and the receivers': 72% of the file system [with the unused shares](k183-stops-use-up-fair-shares.md), where all other writes end at 70%.

**Cost.** Beyond that, as when another program has filled the file system, a stop that grows its row still gets 507. Some bound is
unavoidable: storing the stop without its metadata would lose confirmed data after a 200, or apply a part of a refused write after a 507.
`POST /v1/stop`, a delete, and a stop with unchanged fields always pass.

A model looked for a way to end the routes of such a refused stop, and built none. Marking the rows `unhealthy` applies a part of a
rejected update, and that verdict enlarges each row too, on a table that has no space. Accepting the write makes every peer mask all of
the owner's healthy routes, which was the first symptom. `stop_with_reason_is_refused_at_quota.py --large` is expected to fail.

**Tests.** `stop_may_grow_beyond_every_quota_but_not_beyond_what_receivers_store`. In `tests/faults`: `stop_with_metadata_bypasses_quota.py`, and
`stop_with_reason_is_refused_at_quota.py`, which failed with the first fix.
