# K111: leases ended while their renewal waited for the body budget

**Found by** a model that tested the clients' interfaces.

**Symptom.** One client's slow upload held the API's memory budget for 8 s. Another's punctual renewal of 12,000 leases waited for it,
and all of those rows lost their routes.

**Cause.** An upload reserved all the memory that it might need before it had sent it. And the writer protected only the renewals in its
own queue ([K50](k50-busy-owner-stops-leases.md)).

**First fix.** The API announced each body that waited for the budget, and leases ended only up to the oldest announcement. A model
that tested it found that a slow upload now kept crashed instances routed for 30 s, after which the renewal got 503 and all leases ended.

**Fix.** An upload is charged for the bytes that have arrived, in a budget of its own. Only a complete body takes the budget for parsing,
and it returns that at most 1 s after its submission. So a body waits only for the agent's work, and that wait needs no timeout. The
announcement still covers it. A write that is refused for too many pending writes renews too.

If incomplete uploads hold 64 MiB, the next one reserves its whole size, so that concurrent uploads cannot deadlock. It gets 503 once it
has kept others waiting for 3 s. Spooling to a file would avoid that refusal, but make renewals depend on the disk.

**Cost.** Up to 64 MiB more memory during concurrent uploads, and that 503.

**Tests.** `lease_continues_while_a_write_that_arrived_in_time_is_expected`, and `stalled_uploads_have_a_bounded_budget_and_block_no_other_write`,
which replaces a test of the reservation by declared size. In `tests/faults`: `lease_expires_while_renewal_waits_for_body_budget.py`, and
`slow_upload_delays_and_then_expires_leases.py` and `leases_expire_while_write_waits_for_table_space.py`, which failed with the first fix.
