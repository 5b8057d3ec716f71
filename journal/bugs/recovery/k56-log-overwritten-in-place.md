# K56: writes after an overwritten log were unreadable

A model that tested the write path found it.

**Symptom.** After `cp OLD rows.log`, or logrotate's `copytruncate`, the agent acknowledged further writes and warned of nothing.
After a reboot 10 of 10 were lost, since the owner was cut off and no peer had them.

**Cause.** An append compared only the device and inode of the open file with those of the path. It wrote at the remembered
offset, beyond a hole, and replay ends at the hole.

**Fix.** Before an append, the file must have the length and the modification time of the agent's last write. After any write,
also of a checkpoint, it must have the expected length. Otherwise the write fails, and the next one replaces the file.

A check before the write is not enough: a positional write restores the length of a file that is truncated in between. So the
file is in append mode, and such a write leaves a wrong length.

**Cost.** One more `fstat` for each group commit. `touch rows.log` fails one write. An overwrite with exactly the same length is
not detected if it falls during the agent's own write, or in the same tick of the kernel's clock.

**Tests.** `append_fails_after_another_process_has_modified_the_log`, and `tests/faults/recovery/log_overwritten_in_place_loses_later_writes.py`.
