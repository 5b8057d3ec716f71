# K111: leases ended while their renewal waited for the body budget

**Found by** a model that tested the clients' interfaces.

**Symptom.** One client's slow upload held the API's memory budget for 8 s. Another's punctual renewal of 12,000 leases waited for it,
and all of those rows lost their routes.

**Cause.** The writer protected only the renewals in its own queue ([K50](k50-busy-owner-stops-leases.md)).

**Fix.** The API announces each body that needs the budget before it waits. Leases end only up to the oldest announcement, until that
write is submitted or dropped. An upload that takes over 1 s after it has its budget loses the announcement, since one slow client
could otherwise hold all leases for two minutes.

**Cost.** While a body waits for the budget, at most 30 s, no lease of that owner ends. A renewal that then gets 503 renews nothing.

**Tests.** `lease_continues_while_a_write_that_arrived_in_time_is_expected`, and
`tests/faults/lease_expires_while_renewal_waits_for_body_budget.py`.
