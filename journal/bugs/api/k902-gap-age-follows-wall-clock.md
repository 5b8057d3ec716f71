# K902: the age of a gap in the history follows the wall clock

**Found by** `tests/soak/features`: five reverts by actor were refused up to a minute after the last gap. An earlier gap had been recorded with the clock a day ahead.
The opposite step gives a wrong answer: the gap seems a day old, and the revert succeeds without the hidden changes, as in [K840](k840-revert-by-actor-ignores-gap.md).

**Open.** `since_seconds` is compared with times of the wall clock, which K840 named as that option's drawback.

**Not tried:** storing the boot's id and clock in each frame, and counting any gap of another boot as recent. That would refuse most reverts by actor after a reboot. Or a version instead of `since_seconds`.

**Test.** `tests/faults/api/revert_by_actor_misses_gap_after_clock_step.py`.
