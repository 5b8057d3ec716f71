# K1290: short stalls disabled the bypass of a slow link

**Found by** a model that tested the fix of K1070, which had caused it.

**Symptom.** An observer with lossy paths to its hubs, paused for 250 ms every 2.5 s, still masked a healthy owner 130 s after a heal.

**Cause.** No link counted as slow within 3 s of any lateness of either end, and each stall renewed that.

**Fix.** Lateness only postpones the bypass, in proportion and by 12 s at most. The node's own counts only if it is sustained.

**Test.** `short_stalls_disable_bypass_of_slow_link.py`.
