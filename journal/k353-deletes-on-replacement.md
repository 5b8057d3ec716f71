# K353: a replacement's deletes put the live original's rows in doubt

**Found by** a model that tested the handover of K18. It is a case of K23 without a disk loss, and 0.2.0 does not show it.

**Symptom.** A server is cut off, removed and replaced, and the replacement deletes 70 unrelated rows. After the heal every row of the original is unroutable.

**Cause,** from reading the code. The original recovers from a peer, which remembers 64 deletes, and the handover does not end the doubt.

**Open.** No fix was tried.

**Test.** `tests/faults/deletes_on_replacement_unroute_live_original.py`, expected to fail.
