# K325: 0.2.0 refuses a table whose conversion has failed

**Found by** a model.

**Symptom.** If the conversion of a table lacks space, the start fails and the log is unchanged, but a return to 0.2.0 loses the table's copies of other servers' rows.

**Cause.** The header is converted first, so that 0.2.0 never continues from a table that is half converted.

**Fix.** 0.2.0 reads only one of the header words that change. That word is now stored after the validation, and after a reservation for the new owner table and for
the conversion of all saved states: twice each state's size plus 80 words. The earlier stores touch only free words, counters, and header words that 0.2.0 does not use.

**Cost.** The reservation is an upper bound, so a table with a few KiB to spare on a full file system is refused although it would have fitted.

**Limits.** The bound omits the version ranges of a merge, and the rest of a commit, during which 0.2.0 was killed. If only those do not fit, this release continues once there is space.

**Tests.** `failed_migration_keeps_the_header_of_the_release` and `reopen_reserves_the_space_for_the_migration` fail without the fix.
They replace an expected failure of the first name, which took the space away only after a successful `Writer::reopen`, when no reservation could precede it.
