# K153: a recovery from full peers restored rows without their stops

A model that tested the fix of [K144](../capacity/k144-full-tables-block-recovery.md) found it.

**Symptom.** Writes waited for table space on all peers. The owner restarted, stopped two instances, and lost its disk and table. It recovered both as running.

**Cause.** A full peer cannot enter the restart's epoch, so it holds that epoch's transactions apart. Its copy for the owner had only the waiting ones of its own epoch.

**Fix.** The copy also has the held transactions.

**What remains.** A peer holds at most 16 MiB of them, and none across its own restart. A row that it has unrouted for such a stop becomes `stopped` only once it has space.

**Cost.** The copy grows by those transactions.

**Test.** `tests/faults/recovery/recovery_from_full_peers_undoes_stop.py`, which failed in four of four runs without the fix.
