# An agent that was ready between its crashes never failed a check

**Found by** a model that tested the fixes of the start.

**Symptom.** An agent was restarted every 2.5 s, and was ready each time. An instance that no longer answered stayed a fresh route.

**Cause.** A verdict needs two failed attempts in one process, but each ready record reset [the peers' timer](k139-unready-owner-stays-routed.md).

**Fix.** The link record shows a process as ready only once it has stored a result for each row that passes by an earlier process's check. Peers
therefore mask such an owner after 25 s. A process that has run for 20 s shows itself as ready anyway, so that slow checks mask no single restart.

**Rejected, by reasoning.** A count of failed attempts in the table does not help if no process lives for one timeout. Starting
each check as pending would unroute healthy instances at every restart.

**Cost.** The mask covers the whole owner, so in such a loop its healthy rows are only last known, although each restart is quick.
`healthy_rows_stay_routed_while_restarts_interrupt_every_check` is expected to fail. There is one more message to the protocol thread for each checked row at a start.

**What remains,** from the code. Restarts over 20 s apart can still precede the verdict, if the start and both timeouts take that long.

**Tests.** `neither_quick_restarts_nor_slow_checks_alone_change_a_route`, and `crash_loop_of_ready_owner_keeps_failed_instance_routed.py`, also
with `--refused`. The script failed without the fix.
