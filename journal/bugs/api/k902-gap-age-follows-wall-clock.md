# K902: the age of a gap in the history follows the wall clock

**Found by** `tests/soak/features`: five reverts by actor were refused up to a minute after the last gap. An earlier gap had been recorded with the clock a day ahead.
The opposite step gives a wrong answer: the gap seems a day old, and the revert succeeds without the hidden changes, as in [K840](k840-revert-by-actor-ignores-gap.md).

**Cause.** `since_seconds` was compared with times of the wall clock, which K840 named as that option's drawback.

**Fix.** Each frame has the boot's id and its period on the boot clock. A gap's age is the sum of the time that has certainly passed since, so none between the frames of two boots.
The fields follow those of 0.4.0, which ignores them, so the format is unchanged.

**Options.** Counting any gap of another boot as recent would refuse most reverts by actor after a reboot. A version instead of `since_seconds` exists: `to_version`.

**Cost.** After a reboot or the upgrade, a gap counts as younger than it is, so a revert by actor can be refused. The error names the age. `GET /v1/history` still filters by the times that it shows.

**Test.** `tests/faults/api/revert_by_actor_misses_gap_after_clock_step.py`.
