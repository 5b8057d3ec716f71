# K1122: requests for one sleeping app ended a Go proxy

**Found by** a model that tested the libraries.

**Symptom.** With 10,000 goroutines in `WaitForRoute`, the process ended with "fatal error: thread exhaustion".

**Cause.** Each caller blocked in cgo, which takes a thread.

**Fix.** Callers share their waits, and at most 64 block. [K1016](k1016-wait-for-route-spins.md) has the options and the cost.

**Tests.** `tests/faults/api/go_waits_for_sleeping_app_crash_proxy.py`, and "waiting callers share a bounded number of threads" in `tests/library/policy_test.go`.
