# An agent that was ready between its crashes never failed a check

**Found by** a model that tested the fixes of the start.

**Symptom.** An agent was restarted every 2.5 s, and was ready each time. An instance that no longer answered stayed a fresh route.

**Cause.** A verdict needs two failed attempts in one process, but each ready record reset [the peers' timer](../membership/k139-unready-owner-stays-routed.md).

**First fix.** The link record shows a process as ready only once it has stored a result for each row that passes by an earlier process's check. Peers
therefore mask such an owner after 25 s. A process that has run for 20 s shows itself as ready anyway, so that slow checks mask no single restart.

**Rejected, by reasoning.** A count of failed attempts in the table does not help if no process lives for one timeout. Starting
each check as pending would unroute healthy instances at every restart.

That mask covered the whole owner, so its healthy rows turned stale. A model also saw an owner that had died during its first checks stay masked for 20 s after its return.

**Fix.** Readiness no longer depends on checks, and the 20 s are gone. The time at which a passing row's first check begins is saved like a
[lease's](k52-restart-renews-leases.md), until it passes. Later processes continue that time and run those checks first. One that finds two timeouts used up
marks that row `unhealthy`, as one process would have. Each process begins its first checks at another row, so a loop reaches all of them.

**Cost.** Two messages to the protocol thread for each checked row at a start. A healthy instance that answers more slowly than each process lives is `unhealthy` until the loop ends.

**Tests.** In the simulator: `healthy_rows_stay_routed_while_restarts_interrupt_every_check`, which failed with the first fix,
`interrupted_checks_add_up_to_a_verdict_on_their_own_row_unless_one_passes` and `owner_that_died_during_its_first_check_is_routed_as_soon_as_it_returns`.
`crash_loop_of_ready_owner_keeps_failed_instance_routed.py`, also with `--refused` and `--delete-table`, failed without either fix.
