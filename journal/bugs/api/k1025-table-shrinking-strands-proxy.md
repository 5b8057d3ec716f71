# A proxy could not follow the table to a shorter file

**Found by** a model that tested the library on 0.4.0.

**Symptom.** After many deletes, a proxy that had dropped its privileges, or that relied on a changed group of the file, stayed stale for good, with a stopped instance as last known.

**Cause.** The shorter file had the agent's group, and the agent did not know whether its readers could open it.

**Fix.** The new file gets the group and the mode of the previous one, and the table stays where it is if that fails. A reader's thread that finds the path unreadable takes
a shared `flock` on its file, and the writer does not shrink a file with such a lock. Shrinking in place stays impossible, since a reader may load any word.

**Cost.** One `faccessat` every 25 ms in each reader. Beside such a proxy the file keeps its size.

**What remains.** A library of 0.4.0 takes no lock. An access control list of the file is not copied. A start that cannot continue in the table still creates a file that such a proxy cannot open.

**Tests.** `table_shrinks_only_without_a_pinning_reader_and_keeps_its_mode`, and `table_shrinking_strands_proxy.py`, also with `--drop-privileges`.
