# K45: a write within the fair share got 507

**Found by** a model that tested overload.

**Symptom.** With another owner at 60% of a 16 MiB file system, a write of 630 KiB out of a share of 819 KiB was refused.

**Cause.** Admission reserved working space as if the whole write were one commit, which is up to four times the indexes of all owners.
A large write is committed in slices of 1,000 changes, and they reuse that space.

**Fix.** If the table with the write stays within the 70% of the file system that the quotas hand out, admission reserves only one
slice. A first attempt also reserved the size of the other rows, and still refused the script's write: a reservation does not count
small free blocks, which those rows then use.

**Cost.** The reservation is no longer a worst case. If a later slice does not fit, the write waits for space like any other own change.
One slice needs up to 1 MiB and the size of the indexes, which a file system under about 16 MiB may not have free.

**Test.** `tests/faults/capacity/write_within_fair_share_is_refused.py`.
