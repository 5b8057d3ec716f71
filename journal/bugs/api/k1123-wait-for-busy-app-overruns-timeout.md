# K1123: a wait with a filter overran its timeout while a large app changed

**Found by** a model that tested the libraries.

**Symptom.** For an app of 60,000 rows that changed 300 times a second, a wait of 100 ms used a core for 6 s.

**Cause.** Each pick overlapped a change, so the next `AppChange` was ready at once, and the loop never reached its timeout.

**Fix.** The first poll of an `AppChange` always yields, as for [K1016](k1016-wait-for-route-spins.md).

**What remains.** Until its timeout, such a wait still reads the app again after each change, which can take a core.

**Test.** `tests/faults/api/wait_for_route_of_busy_app_overruns_timeout.py`.
