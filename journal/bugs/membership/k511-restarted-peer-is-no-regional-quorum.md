# K511: a server that reaches its whole cut-off region does not start

**Found by** a model that compared the simulator's exemptions with the guarantees.

**Symptom.** A region of 3 is cut off from a fleet of 7. One server reboots while one peer's agent restarts with its table. The server reaches its whole
region, and is not ready after 35 s. If the peer restarts before the reboot, it is ready.

**Cause.** A regional quorum counts only peers that have followed the owner's last process to its end. A peer that has restarted since cannot tell whether it
has missed a write. The simulator's `has_regional_quorum` has the same condition, and the guarantees lacked it.

**Status.** Open, and no fix was attempted. Counting every reachable peer would let an old disk undo a stop, as
`regional_peer_that_has_missed_the_last_writes_is_no_quorum` shows. A peer could save in its table that it has seen the owner's end, which would cover only
restarts after that end.

**Test.** `region_that_is_cut_off_admits_its_own_server_after_a_peer_restart` in the simulator is expected to fail.
