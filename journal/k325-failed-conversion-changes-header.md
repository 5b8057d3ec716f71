# K325: 0.2.0 refuses a table whose conversion has failed

**Found by** a model. It is open.

**Symptom.** If the conversion of a table lacks space, the start fails and the log is unchanged, but a return to 0.2.0 loses the table's copies of other servers' rows.

**Cause.** The header is converted first, so that 0.2.0 never continues from a table that is half converted.

**Why it is open.** A fix must reserve all space before the first change, in both the table's and the saved state's conversion. It was not attempted for lack of time.
This release loses nothing, and continues once there is space.

**Test.** `failed_migration_keeps_the_header_of_the_release` is expected to fail.
