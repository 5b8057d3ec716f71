# K425: a stalled or full disk limited verdicts to 4,000 a second

**Found by** a model that tested leases and checks.

**Symptom.** 60,000 leases that ended together took 15 s to become unroutable, against 1.9 s on a working disk.

**Cause.** Each slice of 1,000 verdicts waited 250 ms for the disk, and the next was planned only then.

**Fix.** The 250 ms run from the start of the outstanding log write, and a verdict does not wait for the retry of a failed one. The 60,000 take 1.1 to 1.4 s.

**Cost.** On a disk that takes 125 to 250 ms for a write, some more verdicts take effect before they are stored.

**Test.** `tests/faults/stalled_disk_limits_verdict_rate.py`, also with `--full`.
