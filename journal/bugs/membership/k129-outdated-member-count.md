# One outdated disk kept a complete fleet from starting

**Found by** a model that tested the operator's procedures. [K13's fix](../recovery/k13-start-without-quorum.md) had caused it.

**Symptom.** Three of six servers were removed while a fourth was down. After a power cut, none of the remaining three became ready.

**Cause.** Starting peers adopted the highest member count on any of their disks.

**Fix.** A disk has the sequence of each member's link record, which orders two disks without a clock. A node ignores the count of a
peer whose disk lacks a record that the node had issued before its own last save. Counts are no longer passed on, and `status` shows the expected one.

**Rejected, by reasoning.** The time of the save depends on clocks. Subtracting stored removals fails once their markers have expired.
Ignoring the peers unless the disk is a copy would let a snapshot from a smaller fleet pass.

**Cost.** Two numbers in the answer to a holder query.

A disk that has no record of the node is [K148](../recovery/k148-disk-from-before-a-join.md).

**Tests.** `disk_from_before_removals_neither_blocks_a_cold_start_nor_restores_those_members`, and
`outdated_member_count_blocks_fleet_after_power_cut.py`, also with `--backup`.
The simulator's test failed with the fix disabled.
