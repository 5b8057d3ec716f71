# K303: a repeated stop was undone after a removal

**Found by** a model that followed the runbook's procedure for a dead server on one that was only cut off: it removed and replaced it.

**Symptom.** A repeated stop on the replacement lost to an earlier start on the original.

**Cause.** A [repeat takes a version](k18-replaced-server-undoes-stops.md#repeated-writes) on a process that has recovered versions which its disk lacked. After a removal there are none.

**Fix.** It also does on a process whose start has found a removal of its name.

**Cost.** On that process a repeated stop is a real write, which fails on a full disk.

**Test.** `repeated_stop_is_undone_after_member_remove.py`.
