# K199: a client that waits for a stalled disk loses its other leases (open)

**Found by** the model that fixed K50, and by one that tested that fix.

**Symptom.** A client sends one request at a time. While one that changes a row waits for the disk, it renews nothing, and its other leases expire.

**Cause.** In 0.2.0 no lease aged while any write waited, which kept dead instances routed without end (K50). The agent cannot tell which
leases belong to the waiting client. The fix of K50 stays, since a route to a dead instance is worse. No fix was tried.

**Test.** `tests/faults/stalled_disk_expires_leases_of_sequential_client.py --own-write`, expected to fail.
