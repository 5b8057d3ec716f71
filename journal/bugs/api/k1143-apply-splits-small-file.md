# K1143: `apply` split a file of under 64 MiB

**Found by** a model that tested the release.

**Symptom.** A refused file of 61 MiB left four of five transactions stored.

**Cause.** The limit applied to the request, in which each entry gains `op` and `weight`.

**Fix.** If that exceeds the limit and the file does not, the request omits both. The API therefore takes a change without `op` for an upsert, as files always have. What still exceeds the limit, such as some UTF-16 text, is refused and never split.

**Rejected.** Refusing all such files would leave those between 57 and 64 MiB with no way in. A higher limit on bodies would change a documented error.

**Tests.** `apply_splits_file_below_64_mib.py`.
