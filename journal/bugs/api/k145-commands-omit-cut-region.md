# After a power cut, no command showed a region that was cut off

**Found by** a model that tested the operator's procedures.

**Symptom.** `regions` and `verify` omitted the region, and `explain` said that its running instance was never written.

**Cause.** The rebooted servers had stored only addresses and a count, so they forgot every member that they could not reach.

**Fix.** A cold start [restores the stored members](../recovery/k13-start-without-quorum.md) as dead. It has no cost of its own.

**Test.** `commands_omit_cut_region_after_power_cut.py`.
