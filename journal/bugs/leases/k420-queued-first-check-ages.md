# K420: a first check aged while it waited for a connection

**Found by** a model that checked recorded histories.

**Symptom.** Hanging checks preempted the first checks of 64 healthy instances. After a restart 5 s later, 42 of those were `unhealthy`, although no attempt had failed.

**Cause.** The saved age of a first check grew from its first start on. It also grew while a preempted check was queued, and while one that an earlier process had left unfinished
waited for its turn.

**Fix.** It grows only while the check runs. A preemption discards the attempt's time, since its timeout starts again.

**Cost.** One table store every 100 ms for each queued check with an age from an earlier process.

**Tests.** `tests/faults/leases/preempted_first_check_unroutes_healthy_instance.py` and `first_check_does_not_age_while_it_waits_for_a_connection`.
`interrupted_checks_add_up_to_a_verdict_on_their_own_row_unless_one_passes` had counted 0.5 s before each check's start. Its checks now run that much longer, with the same expected rounds.
