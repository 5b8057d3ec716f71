# K143: a zeroed end of the log was dropped without a warning

**Found by** a model that checked a record of requests against the promises.

**Symptom.** A fleet's only server lost 51 acknowledged writes, a stop among them, and `status` had no warning.

**Cause.** A damaged frame counted as torn unless an intact header followed. Zeros up to the end leave none, however many frames they cover.

**Fix.** A tail is torn only if the file ends within its frame. For any other damage, the agent keeps the file and
warns. The writes themselves come back only from the table or a peer.

**Cost.** On a file system that stores a file's length before its data, a power loss during a write gives the warning with nothing lost.
The bytes cannot tell the two cases apart. A file that something has truncated still looks torn or complete.

**Tests.** `tests/faults/recovery/zeroed_log_tail_is_discarded_without_warning.py` fails without the fix. Three properties in
`bad_input/log.rs` that expected a torn tail now expect an invalid one.
