# K1020: a pause, an exit or a restart extended the fresh route to a stopped instance

**Found by** models that tested 0.4.0.

**Symptom.** A stopped instance was a fresh route for 8 to 19 s, against a bound of 5, on a node whose heartbeats had reported the stop.

**Cause.** Two places decided freshness. The deadline of a missing stop counted the process's run time, while the driver renewed the table for 5 s of real time after each step.

**Fix.** The deadline counts real time, and the earliest one of an unmasked owner limits the renewal, which moves back as soon as the summary arrives. A node that runs masks the owner first, so its table stays
fresh. One that does not run has a stale table from the deadline on. A new process renews nothing before each owner is confirmed or masked, so it inherits the deadline without saving it.
The answers to followers' pings have the same limit, and a follower's renewal can now move back too. So that a pause of the agent does not move it back, the agent answers a ping after its next step.

| Rejected, by reasoning | Why |
| --- | --- |
| A deadline for each owner in the table | It would keep the other owners fresh during the pause, but changes the table's format, and earlier readers would ignore it |
| Mask every owner with an uncovered summary before each renewal | A stop in ordinary transit would mask its owner |
| Renew from the oldest heartbeat of any member | A pause of 4 s would make every table stale |
| The table expires 0.5 s after each mask is due | With the grace of 0.9 s after a pause of 4 s, that is 5.4 s |

**Cost.** A node that pauses or restarts while it lacks a stop has a stale table for all apps, up to 5 s earlier than before. A node with a pending summary checks it every 50 ms.

**What remains.** A node that stops running before the heartbeat that reports a stop has reached it cannot know of that stop. Its table is fresh for 5 s from then, so the bound is longer by the heartbeat's
delay. No fix keeps the promise about pauses: such a node has had the same inputs as one whose owner has stopped nothing, and which must stay fresh for 4 s. A follower adds up to one ping interval, and a watch has no such limit.

**Tests.** `pauses_and_restarts_of_an_observer_do_not_extend_the_fresh_route_to_a_stopped_instance` and `missing_stop_never_makes_the_table_of_a_running_observer_stale` in the simulator,
`observer_pause_keeps_stopped_instance_fresh.py` and `observer_restart_extends_fresh_route_to_stopped_instance.py`. The scripts fail on 0.4.0.
