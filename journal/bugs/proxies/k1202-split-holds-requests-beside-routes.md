# K1202, K1203: the example proxy held requests although the app had a route

**Found by** a model that tested the fix of [K1061](k1061-started-canary-gets-all-requests.md), which caused both.

**Symptom.** A canary's requests waited for the orchestrator's answer, up to 20 s (K1202). With one row that stayed `starting` on the other side, 95% of the requests waited 10 s each (K1203).

**Cause.** Each request ran the whole start by itself, as it does for an app without a route, and so learned nothing from the timeout of the previous one.

**Fix.** While the other side has a route, all requests share one start in the background, with one deadline for that version of the row. A canary's requests never wait for it, and the others only until the deadline.

**Rejected.** Never waiting sends all requests to the canary while the main release boots.

**Cost.** A lock for each request whose side has no route. Such a start is repeated once a minute.

**Tests.** `canary_request_waits_for_orchestrator.py`, also with `--hang`, and `starting_row_delays_requests_to_promoted_release.py`.
