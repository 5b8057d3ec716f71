# K425: a stalled or full disk limited verdicts to 4,000 a second

**Found by** a model that tested leases and checks.

**Symptom.** 60,000 leases that ended together took 15 s to become unroutable, against 1.9 s on a working disk.

**Cause.** Each slice of 1,000 verdicts waited 250 ms for the disk, and the next was planned only then.

**First fix.** The 250 ms ran from the start of the outstanding log write. A model that tested it found that a disk with syncs of 200 ms still limited the rate.

**Fix.** All slices of a backlog share one timeout, whatever the disk does. The 60,000 take under 1 s.

**Cost.** In a backlog that lasts over 250 ms, verdicts take effect before they are stored, also on a fast disk.

**Tests.** `tests/faults/leases/stalled_disk_limits_verdict_rate.py`, also with `--full`, and `slow_disk_limits_verdict_rate.py`.
