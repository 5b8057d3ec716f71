# U4, K1040: a follower undid the stops that its table had forgotten

**Found by** a model that read the documents (U4), and one that tested followers (K1040).

**Symptom.** After a reboot, or 10 s after an owner's departure, a lagging upstream gave the follower a route to an instance whose stop it had shown.

**Cause.** Only the versions in the table protected a stop, and an owner without any was accepted in whatever state the upstream had.

**Fix.** One rule covers both: an owner that the table does not know is stored but hidden until it is verified. The upstream verifies an owner that it routes, of which it has a heartbeat from after
the follower's start, and whose heartbeats name no stop that it lacks. From 10 s after the start it suffices that the upstream routes the owner, which covers a departure. A restart takes every hidden owner for unverified, so nothing new is stored.

**Rejected.** Keeping the versions of departed owners needs a bound and does nothing for a reboot. A checkpoint needs a data directory, and lags the table. Waiting 10 s at each start is right without any new request, and ten times as slow.

**Cost.** A start without a table is ready up to one heartbeat delay later. An owner that the upstream has had only as last known ever since stays hidden, as on a rebooted agent.

**What remains.** Heartbeats name only stops, so after a reboot another change can be late again (K1271). An upstream of 0.4.0 cannot verify, so U4 remains with it.

**Tests.** `rebooted_follower_routes_instance_that_it_has_seen_stop.py`, `follower_undoes_stop_of_departed_server.py`, and two tests in `follow/replica/tests.rs`.
