# K324: a gap from an earlier release could get a harmless kind by chance

Obsolete: release 0.4.0 has no rollback.

**Found by** a model, from reading the code. It was not run on real agents.

**Cause.** The remainder of an epoch's start by 64 encodes the kind of the gap below it. Epochs of 0.1.0 and 0.2.0 start at any version. So 1 in 32 disk
losses on those releases counted as a restart or a reboot, and its gap was closed after 48 or 128 of those. Holders that returned later dropped the lost changes.

**Fix.** The owner learns of such gaps from two sources, and neither needs a new field.

| Source | Rule |
| --- | --- |
| A log of format 1 or 2 | The reader extends each range that encodes a harmless kind downward by 1 or 2 versions. The set then says "unknown" in the log, the table and every peer. A lost history has those versions only if it ran into that range, which no recovery could repair anyway |
| A set from a peer or the table | Kinds count only after 8 consecutive ranges whose starts encode one. An earlier release leaves such a sequence with a probability of 2e-11 per range |

| Option | Why not |
| --- | --- |
| The first version of this release in the log, the table and the snapshots | Three formats change, and a rollback drops the field |
| The oldest gaps count as unknown, as many as 0.2.0 leaves | That is 97 of the 128 ranges, for every server and forever |
| Every recovered gap counts as unknown | A second disk loss would make all earlier reboots count against the first |
| A larger modulus | It only lowers the chance, and an epoch starts further ahead of the clock |

**Cost.** A server's first 7 gaps of this release count as unknown, so the owner now leaves 104 ranges instead of 96, and 32 expired ones instead of 24. The maximum
stays 128. At the upgrade, 1 in 32 ranges makes the peers enter the owner's epoch by a fetch.

**What no design avoids.** A restart on an earlier release counts as a disk loss in the bound of [K24](../recovery/k24-closed-gaps-and-evicted-tombstones.md), since those releases
recorded nothing that tells the two apart. They close such gaps themselves, oldest first, above 48 ranges.

**What remains.** Both rules miss a loss during a rollback from this release, if the disk is lost again before the first epoch after the next upgrade. The set that
a peer returns then equals one that this release could have written.

**Tests.** `gap_of_an_earlier_release_outlasts_restarts_and_reboots` and `gaps_in_a_log_of_an_earlier_format_have_no_kind` fail without the fix.
`gap_from_a_rollback_outlasts_restarts_without_the_log_of_that_release` is expected to fail.
