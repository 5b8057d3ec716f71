# K493: a revocation reverts the drain state of a restored server

**Found by** a model that tested the fix of [K491](k491-outdated-removal-undrains-server.md), which caused it.

**Symptom.** A removed server returns from a backup with another drain state than at its removal. It loses its disk, and starts through a peer that has missed the return. It then has the drain state of the removal.

**Cause,** from reading the code. `restore_removed_drain` issues the removal's state with a sequence above the one that the peers hold.

**Open.** No fix was tried. K491's stays, since that bug has the same effect and needs no backup.

**Test.** `tests/faults/identity/outdated_removal_reverts_drain_of_restored_server.py` is expected to fail.
