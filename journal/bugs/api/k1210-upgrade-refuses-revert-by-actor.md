# K1210: after the upgrade, a revert by actor of an earlier change was always refused

**Found by** a model that tested the fix of [K902](k902-gap-age-follows-wall-clock.md). No release has the bug.

**Symptom.** If the history had an earlier gap, as every rotated one has, every `since_seconds` got 409 for a change that 0.4.0 had recorded.

**Cause.** The frames of 0.4.0 have no boot clock, so all got the same time. No `since_seconds` lies between a gap and a change of the same age.

**Fix.** Those frames are dated by their Unix times, relative to the last of them. The upgrade counts like a reboot.

**Options.** Summing only forward differences would count a clock step that was later undone. Documenting the refusal would leave `to_version` as the only way.

**Cost.** K902 remains for a step of the wall clock between two frames of 0.4.0.

**Test.** `tests/faults/upgrade/upgrade_refuses_revert_by_actor_of_earlier_change.py`.
