# K110: `zroute stop ""` stopped an unrelated instance

**Found by** a model that tested the operator's tools.

**Symptom.** With an unset shell variable as its id, the command stopped one of the server's instances and exited with 0.

**Cause.** It looked the row up in a listing, where an empty filter matches everything, and wrote the last match back.

**Fix.** That of [K79](k79-stop-command-overwrites-writes.md): the agent gets the ids themselves, and validates them. It has no further cost.

**Tests.** `stop_command_with_an_empty_id_stops_nothing`, and `tests/faults/api/stop_with_empty_id_stops_unrelated_instance.py`.
