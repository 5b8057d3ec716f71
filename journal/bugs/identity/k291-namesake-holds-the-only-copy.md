# K291: only one of two namesakes holds an owner's lost write

**Found by** a model, with the simulator's `duplicate-name,clock-step-with-disk-loss` faults (seed 249037150, 1 of 41,000 small fleets). It was not run on real agents.

**Symptom.** A server was paused and replaced, and then resumed. At that moment another server started from a backup, and became fresh without a write that the replacement held.

**Cause.** The test fails in 16 of its 32 seeds. In none of them does a packet of the replacement reach the owner before its first table, which takes about 0.6 s.
The backup and the resumed process both predate the replacement, so the owner has no address of it, and has the answer of every member that it knows.
Its inputs are those of a run without a replacement. This is the silent holder of K13, and counting answers by process instead of by name would not change these runs.

**Open; no fix was built.** A start whose only answers come from resumed peers could wait some seconds for unknown members to dial it. That is a timeout, and needs two more changes to be of use:
a peer keeps a link to only one process of a name, and routed messages name no process; and a handover gives the survivor only the rows of its own name, so the holder can exit before the recovery.

**Test.** `owner_recovers_a_write_that_only_one_of_two_namesakes_holds` is expected to fail.

**In 0.4.0.** It still shows. The entry on [unverified rows](../../design/unverified-rows.md) has the proof that no start avoids it.

**On real agents.** A namesake is not needed. A member that has joined while the only peer in reach was down is just as unknown:
`checkpoint_beside_empty_disk_routes_stopped_instance.py --new-member` routes the stopped instance, whether that peer has its checkpoint or its table.
