# K280: one ENOMEM at a restart discarded a valid table

**Found by** a model that tested the operator's procedures.

**Symptom.** One failed `mmap` or `fallocate` at the restart of the only holder of a restored owner's changes lost a row and undid a stop.

**Cause.** The start replaced the table after every error of `Writer::reopen` but a full file system. That included a table with the wrong
owner or mode.

**Fix.** Only the table's own validation, whose errors have the kind `InvalidData`, leads to a new table. Every other error ends the start, and
the service manager repeats it. The special case for a full file system is gone.

**Cost.** A table that another user can write needs `chmod`, `chown` or a deletion before the agent starts. It is not adopted, since its content
is not the agent's alone. For a table of the agent's own user that was wrong: Kubernetes makes a volume group-writable, which gave a crash loop, and the refusal
protected nothing, since the running agent had been using the same file. The start now removes the permission and continues.

**Tests.** `transient_memory_error_discards_valid_table.py` and `start_continues_in_a_group_writable_table_and_removes_that_permission`.

**A conversion that fails** for lack of space has already changed the header, since growth needs the new one. 0.3.0 continues from that table
(`migration_without_space_fails_and_continues_later`), and 0.2.0 refuses it, as after any rollback. Two servers on a full tmpfs did not show the
failure: the table's reserve of 64 KiB covered the conversion. A trial conversion of a private copy would avoid it, and was not built.
