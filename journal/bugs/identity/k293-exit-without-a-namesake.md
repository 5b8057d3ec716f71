# K293: an agent exited for a namesake that did not exist

**Found by** a model, with the simulator's `duplicate-name,clock-step-with-disk-loss` faults. Seed 249210738 fails at fd8db26, d4fb984 and 66efb43. It was not run on real agents.

**Symptom.** A server restarted with its clock 121 s ahead, rebooted with the correct clock behind a cut, and started from an empty disk at the heal.
It exited 0.4 s later, and named its own address as that of another live agent.

**Cause.** `supersede_entry` took a second record of one process, above the node's own, as proof that this process had answered it. But a process also raises its
sequence when it opens an epoch that is ahead of its clock, and when it supersedes a third process. In the seed, the records of the second run from before and after
its epoch reached the third run one after the other.

**Fix.** A link record names the last process whose record it has superseded (`superseded_incarnation`). A node is fenced only if its record and the other's name each
other, which a process that ended before its start cannot cause. The field replaces the private `duplicate_incarnation`.

**Cost.** One byte in each link record, or up to 11 after a conflict.

A model that tested the fix found that several namesakes take longer to exit, probably because a third process overwrites the field on either side. Eight copies took 7.8 to 16.5 s,
and 1.9 to 11.2 s with the fix reverted, in six runs each on a loaded machine. The fix stays, since K293 needs no second host.
`several_namesakes_keep_original_unrouted.py` is an open case of K11.

**Tests.** `only_a_process_that_has_superseded_this_one_fences_it`. The seed passes with this fix alone.
