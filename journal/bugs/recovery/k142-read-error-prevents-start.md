# K142: an unreadable sector in the log ended every start

**Found by** a model that checked a record of requests against the promises.

**Symptom.** While reads of `rows.log` gave `EIO`, the agent exited at each start, although its table and its peers had all rows.

**Cause.** Only wrong bytes counted as damage. A read error was fatal.

**Fix.** A read error ends the replay like a corrupt frame. So does a device's error when the file is opened. `identity.json` and `muted.json`
had the same mistake, and are now treated as if their content were invalid. A missing permission still prevents the start.

**A regression of the first fix,** found by a model that tested it: after a power cut, one transient error made the agent replace an intact log,
which lost 74 of 102 rows and a stop. A read error is no evidence of damage. So the agent continues only with a resumed table, and otherwise exits.

A resumed table can be older than the log (`read_error_with_*.py`), so the agent first reads the file again. If that fails too, writes that
neither that table nor a peer has are only in the kept file, as after corruption.

**Cost.** With a lasting error and no table, an operator must move the log away, as in 0.2.0.

**Tests.** `read_error_in_log_prevents_start.py` and `transient_read_error_undoes_stop.py` in `tests/faults` each fail without their part of the fix.
