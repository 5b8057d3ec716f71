# K123: a silent name server delays the reload of secrets

**Found** by a model that tested the operator's tools: with 35 host names in `join` and a name server that does not answer, a replaced token could write for 20 s.

**Cause.** All lookups ran at once in the pool of 16 blocking threads, which also reads the secrets and saves the state files.

**Fix.** Each lookup has a thread of its own. The cost is one short-lived thread for each seed every 30 s, if any is a host name.

**Test.** `tests/faults/membership/unresponsive_name_server_delays_secret_reload.py`.
