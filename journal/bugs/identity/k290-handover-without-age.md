# K290: a handover let an earlier write beat a later stop

**Found by** a model, with the simulator's `duplicate-name,clock-step-with-disk-loss` faults (seed 249046988 at 9a421ed).

**Symptom.** The process that kept a name had its clock behind. It stopped an instance, and then took an earlier start of that instance from the process that exited.

**Cause.** A peer [dates its replica](../recovery/k15-lost-write-wins-with-clock-behind.md#ages-from-peers) by the monotonic clock, but a handover always reported an age of zero.

**Fix.** It reports the age of its own rows, which a recovery now also resets.

**What remains.** A peer that fetches the earlier write before the survivor does reports too low an age (K15). Forwarding ages needs a field in each fetch reply, and is not built.

**Tests.** In the simulator's `regressions::handovers`, `earlier_write_of_the_exiting_process_loses_although_the_clock_of_the_survivor_is_behind` fails without the fix.
`earlier_write_loses_although_a_peer_fetches_it_before_the_survivor` is expected to fail.

## Two faults of the simulator

Seed 240000316 and ten of 20,000 others failed the Availability checker, whose model predated the handover.

| The checker | Now |
| --- | --- |
| Expected a fresh table of a fenced process, which used to exit at once | Such a process must exit within 20 s |
| Counted two hosts with one name as two members of a quorum | It counts names |

`refused_process_exits_while_the_survivor_waits_for_a_quorum` has that seed's schedule.

## A refused clone's rows

In seeds 249035655 and 249046246 a refused clone held writes that the original had lost. It handed them over under its own boot ID, so they replaced routed rows with unroutable ones.
Passing on the boot ID of the copied log fixed both, but not seeds 249202582 and 249223122, where the clone had given some rows new versions. That attempt was dropped, since only a process that became ready now hands over.
