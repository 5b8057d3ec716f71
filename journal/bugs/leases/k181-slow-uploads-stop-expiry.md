# K181: two slow uploads stopped all lease expiry

**Found by** a model that tested the fix of [K50](k50-busy-owner-stops-leases.md).

**Symptom.** An unrenewed lease of 3 s was a fresh route after 20 s, while two slow uploads together exceeded 64 MiB.

**Cause.** An upload beyond the budget is announced as a possible renewal, since it waits for the agent. The announcement also lasted while
the agent waited for the client.

**Fix.** It ends 3 s after the agent has resumed reading, and is repeated when the body is complete. Ending it at once would expire the
leases of a fast upload that has waited for memory.

**Cost.** Each such upload can still delay expiries by 3 s.

**Test.** `tests/faults/leases/slow_uploads_stop_lease_expiry.py`, which failed before the fix.
