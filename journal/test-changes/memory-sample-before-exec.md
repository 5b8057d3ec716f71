# A memory sample that measured the test process

A model saw `largest_owner_is_served_merged_and_recovered_within_the_memory_bound` fail once, in the whole suite on a busy
machine. It reported 460 MiB after the owner had restarted with an empty disk and no table. Four concurrent runs of that
test alone measured 54 to 56 MiB in that step.

## Cause

`Command::spawn` uses vfork, and Linux wakes the parent before it gives the child its own address space. Until then
`/proc/PID/status` shows the parent's `RssAnon`. The test takes its first sample right after the start, and in the whole
suite its process also holds the large transactions of other tests. In a run of all `large_owners` tests, that process
stayed at 460 to 461 MiB for the last 30 seconds.

A temporary test held 455 MiB, restarted an agent without rows, and took one sample each time. With busy threads beside
it, 2 of 8,000 starts failed with the same message, at 477 and 502 MiB. Without them, none of 5,000 did. The original
failure was not reproduced, so that it had this cause is an inference.

## Fix

`Agent::start` of `zroute-fleet` waits for the end of a close-on-exec pipe, which the kernel closes after it has replaced
the address space. That costs one pipe for each start. The agent, the bound and the workload are unchanged.

A small program that holds 455 MiB and spawns `sleep` read its own memory as the child's in 53 of 45,035 starts without the
pipe, and in none of 37,225 with it. The suite has no test for the race, since a test cannot force a preemption inside `execve`.
