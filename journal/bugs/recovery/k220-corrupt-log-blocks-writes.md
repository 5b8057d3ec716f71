# K220: a corrupt log blocked writes where it could not be linked

**Found by** a model that read the code.

**Symptom.** After a start on a corrupt log, every write got 507 if the file system has no hard links, or if the log was a read-only
file of another user, as after a restore by root.

**Cause.** The first write gives the corrupt file a second name before it replaces it, and returned that error at every attempt.

**Fix.** If the link fails, the agent copies the file, with zeros for unreadable blocks. A rename would need no space, but a crash
before the new log's rename would then leave no log.

**Cost.** On such a disk, writes need space for the copy. The error names it.

**Test.** `corrupt_log_is_copied_if_its_hard_link_fails`.
