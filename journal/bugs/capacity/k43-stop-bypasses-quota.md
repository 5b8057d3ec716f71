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
the owner's healthy routes, which was the first symptom.

**Tests.** `stop_may_grow_beyond_every_quota_but_not_beyond_what_receivers_store`. In `tests/faults`: `stop_with_metadata_bypasses_quota.py`, and
`stop_with_reason_is_refused_at_quota.py`, which failed with the first fix.

## The stop wins over its metadata: 0.4.0

Of the three outcomes (a routed instance that has stopped, a masked owner, a stop without its new metadata), the last does the least harm, provided that the client
is told. After a refusal for a quota, the API repeats the write with the stored metadata in each stop or drain whose own is longer. That adds no bytes, so it passes every quota.
The response has `dropped_metadata_count`, the Rust client returns an error, the command exits with 1, and the quarantine keeps the first refusal.

| Rejected | Why |
| --- | --- |
| Reserve 1 KiB for each running row | A table would hold about a tenth of its rows |
| Empty metadata in the repetition | A stop would also lose entries that were confirmed earlier, such as the release |
| A second plan inside the writer | The same result, with a new state in the queue, the waiters and the handling of stalls |

**Cost.** An HTTP client that reads only the status takes the metadata for stored. Tests: `stops_whose_metadata_exceeds_the_quota_keep_the_stored_metadata_and_say_so`
and `stop_with_reason_is_refused_at_quota.py --large`.
