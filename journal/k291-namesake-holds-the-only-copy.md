# K291: only one of two namesakes holds an owner's lost write

**Found by** a model, with the simulator's `duplicate-name,clock-step-with-disk-loss` faults (seed 249037150, 1 of 41,000 small fleets). It was not run on real agents.

**Symptom.** A server was paused and replaced, and then resumed. At that moment another server started from a backup, and became fresh without a write that the replacement held.

**Cause.** A start asks members by name, and takes one answer for each. The resumed process answered, and had missed the write.

**Open; no fix was attempted.** A peer keeps a link to only one process of a name, and routed messages name no process. A handover gives the survivor only the rows of its own name.

**Test.** `owner_recovers_a_write_that_only_one_of_two_namesakes_holds` is expected to fail.
