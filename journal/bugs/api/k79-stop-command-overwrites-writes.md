# K79: `zroute stop` undid concurrent writes

**Found by** a model that tested the operator's tools.

**Symptom.** While the command stopped 200 rows, an orchestrator changed one of them and deleted another. The old address and
the deleted row came back on every server.

**Cause.** The API had no way to change only a state, so the command read each row and wrote the copies back. A model found
another result of that later: `zroute stop ""` read with an empty filter, and stopped whichever row came last.

**Fix.** `POST /v1/stop` takes ids, and the owner builds each stopped row from the latest planned one. The command reads rows
only to explain a refusal. A new `op` in transactions would have changed the client's public `Change` type and the encoding of
changes, and a version condition would have let a busy orchestrator starve the stop.

`put`, `delete`, `apply`, `drain` and `mute` write nothing that they have read. The runbook did: after a disk loss it had the
operator list, edit and replace all rows. It now corrects single rows.

**Cost.** The command needs an agent of this release.

**Tests.** `stop_command_keeps_a_write_that_no_listing_shows_yet`, `stop_of_many_rows_is_whole_or_nothing_and_can_be_repeated`, and
`tests/faults/api/stop_command_overwrites_acknowledged_writes.py`.
