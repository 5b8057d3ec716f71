# A restored drained server routed to itself

**Found by** a model that tested the operator's procedures.

**Symptom.** A drained server, restored from an earlier backup while its peers restarted, routed to its instances for 0.3 s.

**Cause.** The drain came back only in a link record, which restarted peers no longer have, or in a periodic report.

**Fix.** The answer to the holder query carries the drain state, and restarting neighbors are asked too. It costs a few bytes.

**Tests.** `restored_drained_server_routes_to_itself.py`. The simulator does not produce the race: its test of these restarts also passes without the field.
