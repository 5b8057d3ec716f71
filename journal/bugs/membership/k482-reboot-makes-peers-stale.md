# K482: a reboot on the small side of a cut made peers stale for 25 s

**Found by** a model that tested the fix of [K411](../recovery/k411-reboot-without-evidence.md), which caused it.

**Symptom.** A rebooted server waited for a quorum. In about 1 of 5 starts a peer that had seen its death was stale for 25 s, and so was any peer that restarted.

**Cause.** The evidence of a reboot was the owner's liveness when its new record arrived. From the code, the new process can count as alive before that.
The evidence was also not saved.

**Fix.** The death itself is the evidence, if no record names another boot yet. It holds for the replica's epoch until the owner confirms the replica, and is
saved with the table. A revert was rejected, since K411 gave wrong fresh answers.

**Cost.** One byte of each member's padded saved state.

**Tests.** `restart_beside_waiting_reboot_is_stale_for_25_s.py` fails without the fix. `reboot_without_quorum_makes_peer_stale_for_25_s.py` needed 1, 1 and 5
fleets to fail without it, so the 3 fleets of `--short` can miss the race. `death_verifies_a_reboot_until_the_owner_confirms_the_replica` forces its order.
