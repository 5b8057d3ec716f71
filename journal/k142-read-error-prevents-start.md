# K142: an unreadable sector in the log ended every start

**Found by** a model that checked a record of requests against the promises.

**Symptom.** While reads of `rows.log` gave `EIO`, the agent exited at each start, although its table and its peers had all rows.

**Cause.** Only wrong bytes counted as damage. A read error was fatal.

**Fix.** A read error ends the replay like a corrupt frame. So does a device's error when the file is opened. `identity.json` and `muted.json`
had the same mistake, and are now treated as if their content were invalid. A missing permission still prevents the start.

**Cost.** After a transient error, writes that no table or peer holds are only in the kept file, and `status` warns of it.

**Test.** `tests/faults/read_error_in_log_prevents_start.py` fails without the fix.
