# K511: a server that reaches its whole cut-off region does not start

**Found by** a model that compared the simulator's exemptions with the guarantees.

**Symptom.** A region of 3 is cut off from a fleet of 7. One server reboots while one peer's agent restarts with its table. The server reaches its whole
region, and is not ready after 35 s. If the peer restarts before the reboot, it is ready.

**Cause.** A regional quorum counts only peers that have followed the owner's last process to its end. A peer that has restarted since cannot tell whether it
has missed a write. The simulator's `has_regional_quorum` has the same condition, and the guarantees lacked it.

**Fix.** One ready neighbor is a quorum for every disk, and a start without one accepts writes. The witnesses protected inherited rows, which are now [unverified rows](../../design/unverified-rows.md).

**Tests.** `region_that_is_cut_off_admits_its_own_server_after_a_peer_restart`, `reboot_beside_a_ready_neighbor_turns_fresh_although_most_members_are_dead` and
`start_without_a_quorum_accepts_writes_and_serves_stale_answers` in the simulator.
