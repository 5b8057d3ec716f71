# K21: a name that moved to another host and back undid a newer stop

It was a documented limit. Two models reproduced it on real agents, one of them with correct clocks.

**Symptom.** The first host wrote a row during a cut. The name moved to a second host, which stopped that instance, and then back to the first
host's disk and table. Every node routed to the instance again.

**Cause.** No peer had any of the first host's local versions, so it took the second host's history for a lost one, and restated its rows above it.

**Fix.** That of [K18](k18-replaced-server-undoes-stops.md): an epoch within the table's lifetime is later than the table's first.

That needs versions to follow a correct clock. After a recovery had rewritten rows, the next epoch found the clock behind those versions, and
jumped 2 to 4 minutes ahead. A model that checked request histories showed that a lost write then beat a newer stop. An epoch now continues
directly after versions that its own process has just assigned.

**What remains.** If the first host's clock is ahead, its unreplicated write has the higher version and the later time, and wins. No design avoids that. Two
histories between which no message has passed can be ordered only by their clocks, and the opposite order with correct clocks leaves the same
disks and tables.

**Tests.** The variant `LosesTableBefore` in the simulator's `regressions::replaced_hosts`. In `tests/faults`:
`name_that_moves_back_undoes_stop_with_correct_clocks.py` and `lost_write_beats_newer_stop_with_correct_clock.py` hold, and
`name_that_moves_back_undoes_newer_stop.py` shows the remainder.
