# K741: the upgrade from 0.2.0 masked idle servers

**Found by** a warning in the output of the test of K485.

**Symptom.** After the upgrade with tables, peers masked each server that had written nothing since its last start, until its next write. Its rows were only last known, and all tables incomplete.

**Cause.** A table of 0.2.0 converts to a bound on its deletes that reaches the start of its last epoch, above every version that it has seen. Its heartbeats named that bound as the end of its stops, which no replica can cover.

**Fix.** The end of the inherited stops is at most that of the seen versions.

**Test.** `upgrade_masks_idle_server.py` failed without the fix.
