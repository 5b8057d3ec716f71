# K281: one failed read of a state file discarded its content

**Found by** a model that tested the operator's procedures.

**Symptom.** After one EIO from an intact `muted.json`, the muted owner's rows were fresh routes, and the next mute overwrote the file.

**Cause.** The fix for damaged state files counted device errors as damage. For `members.json`, which has the quorum and the removals, every
error did.

**Fix.** Only content that was read and does not parse counts as lost. A read is repeated once, as for the log, and a second failure ends the
start. `identity.json` is replaced only if the log names this node. The quarantine, the known users and the ages of leases are still
ignored after the second failure.

**Cost.** An unreadable sector in such a file keeps the agent down until an operator moves the file away. Continuing after the second failure
was rejected: a short outage of the device fails both reads, and a wrong fresh route ranks above availability.

**Tests.** `transient_read_error_lifts_mutes.py` and `read_error_in_mutes_or_members_fails_the_start`.
