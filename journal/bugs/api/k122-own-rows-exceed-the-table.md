# K122: commands denied own rows that exceeded the table

**Found by** a model that tested the operator's tools.

**Symptom.** A server recovered more rows than its tmpfs held. `zroute stop` denied an instance that peers routed to, and once it used
`POST /v1/stop` it got no reply. `instances --node` was empty with status 0, and `verify` said that the tables agreed.

**Cause.** The rows were in private memory. Listings read only the table, replies waited for it, and the survey compared only the replicas.

**Fix.** Committed writes are [acknowledged](../capacity/k48-stops-on-full-table.md). A listing that names this server gives 503, and the server reports itself
as lagging to `verify`.

**Rejected.** Listing the private rows would show versions that a kill can take back, since the table has no record of them.

**Cost.** One more query of the protocol thread for a listing with `node`. Other listings leave the server out, like any masked owner.

**Tests.** `tests/faults/api/commands_deny_own_rows_that_exceed_the_table.py`, also with `--verify`. It now requires the stop to succeed and the
listing to fail or be complete. Both forms failed before the fix.
