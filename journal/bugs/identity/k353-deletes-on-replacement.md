# K353: a replacement's deletes put the live original's rows in doubt

**Found by** a model that tested the handover of K18. It is a case of K23 without a disk loss, and 0.2.0 does not show it.

**Symptom.** A server is cut off, removed and replaced, and the replacement deletes 70 unrelated rows. After the heal every row of the original is unroutable.

**Cause.** The original recovered from a peer, which remembers 64 deletes. The handover sent no more than those either.

**Fix.** A fenced process sends its tombstones. Its first offer discards what the survivor has from peers but not yet applied, and peers are ignored until the handover ends or stalls for 3 s.

| Failed attempt | Why |
| --- | --- |
| Send every tombstone | The receiver took the marker of a replacement of all rows for its own, and kept a replaced row. Tombstones up to the marker are now sent as bounds |
| Rely on the 3 s wait after a duplicate's record | The two processes learn of each other's records by digests, and the fence took 4.7 s in the simulator. A reply that would put rows in doubt now waits 6 s |

**Cost.** A handover carries up to 300,000 tombstones. If the replacement has died with over 64 deletes, the original recovers 3 s later, and its own lookups lack the replacement's stops for that long.

**What remains.** The rows are in doubt if the replacement dies before its handover, which is [K23](../recovery/k23-overwrites-taken-for-deletes.md), or if no record of it arrives for 6 s.

**Tests.** `tests/faults/identity/deletes_on_replacement_unroute_live_original.py`, which failed without the fix, and `handover_of_many_deletes_puts_no_row_in_doubt` in the simulator.
