# Peers routed an owner that could not end its routes

**Found by** a model that tested the fixes against a record of requests.

**Symptom.** An agent without its table waited for [a quorum](../recovery/k13-start-without-quorum.md) in a minority. Its crashed instances, one leased and one
checked, stayed fresh routes on its peer for the whole run, and a stop got 503. K140 is the same with an agent that is restarted before each start ends.

**Cause.** Heartbeats begin once a process has checked its name, so that a quick restart changes no route. Stops, leases and checks need a ready
process. Nothing bounded the time between the two.

**Fix.** A link record says whether its node is ready. A peer that has seen only unready records for 25 s masks the
owner until a ready one arrives. A rebooted or drained owner has no route, and so makes no table incomplete.

The first version used 15 s, the bound for a dead server. A start's own timeouts add up to 18 s, so that masked healthy owners in
`start_ends_in_time_on_slow_paths_although_every_neighbor_is_starting_too`.

| Rejected, by reasoning | Why |
| --- | --- |
| No heartbeats before the start ends | The quorum of a cold start counts live members, and a start can take longer than a death |
| The owner measures the time | Each restart without a table would reset it |
| Verdicts during the start | They need an epoch, which needs the quorum |

**Cost.** One more link record for each start. The routes of an owner whose start takes over 25 s are stale until it ends.

**Why a bound is unavoidable.** An unready owner can publish nothing, so a peer sees the same whether its instances run or have crashed, and whether the start
will end or not. Any bound masks a slower healthy start, and none routes crashed instances without end. A mask of only the leased and checked rows would
keep the route of an instance whose stop gets 503. `running_instances_stay_routed_however_often_a_start_is_interrupted` is expected to fail.

Since 0.4.0 a start that lacks a quorum accepts writes after about 10 s, so the symptom above no longer reaches the bound.

**What remains.** Each peer measures the time by itself, so [its own restart](../recovery/k150-peer-restart-unmasks-owner.md) can prolong that.

**Tests.** `unfinished_starts.rs` in the simulator, `start_without_quorum_keeps_crashed_instances_routed.py` and `crash_loop_keeps_crashed_instance_routed.py`.
The simulator's tests failed with the fix disabled.
