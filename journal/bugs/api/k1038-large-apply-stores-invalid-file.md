# K1038: `apply` stored most of an invalid file of over 64 MiB

**Found by** a model that tested the command line.

**Symptom.** The last entry was a stopped row with the address `0.0.0.0:8080`. Four transactions were stored before the agent refused the fifth, without a line number.

**Cause.** The command checks that address only for running and startable rows. The owner checks the other states later, since it allows them for a stored row of 0.1.0 with that address.
No other rule of an entry is left to the owner.

**Fix.** `apply` refuses an unspecified address in every state.

**Rejected.** Listing the stored rows to allow the same exception would add a request for an address that the manual forbids.

**Cost.** Such a row of 0.1.0 needs `zroute stop`, `zroute delete` or the API.

**Tests.** `unspecified_address_is_refused_with_its_line_in_every_state`, and `tests/faults/api/large_apply_stores_part_of_file_with_invalid_entry.py`.
