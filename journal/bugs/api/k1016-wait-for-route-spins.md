# K1016: a wait for a route spun without a timeout, and froze its proxy

**Found by** a model that tested the libraries.

**Symptom.** The agent was killed or paused within a change of an owner's visibility. From then on `zroute_wait_for_route` used a core and
ignored its timeout, and one request for a sleeping app on each thread stopped the example proxy from serving any app.

**Cause.** While the header says that a change is in progress, an answer can change although no sequence does, so each stamp is a new
random value. That is right for a cache. A wait compared the same stamps, found a change at each poll, and never yielded.

**Fix.** In that state a wait's stamps change once in 100 ms, so it still finds a route that the interrupted change has exposed.
Independently, the first poll of an `AppChange` always yields, so no rate of changes keeps a loop from its timeout.

**The same kind in Go.** `WaitForRoute` held a thread for each caller, and Go ends a process at 10,000 threads, which a burst of requests to a
sleeping app reaches. Callers with one app and query now share a wait, and at most 64 waits block in the library. Others poll every 20 ms.

**Rejected.**

- A constant stamp during the change misses a route that appears between two stores of a writer that then stops.
- Yielding alone restores the timeouts, but still uses a core.
- A descriptor or callback that wakes Go's scheduler needs no thread, but is a new function of the C interface.

**Cost.** In Go, with more than 64 different queries waiting, a route is noticed up to 20 ms late.

**Tests.** `wait_for_a_route_times_out_and_sees_the_route_after_every_store_of_a_visibility_change`, "waiting callers share a bounded number of
threads" in `tests/library/policy_test.go`, and `tests/faults/api/wait_for_route_spins_after_kill_during_visibility_change.py`.
