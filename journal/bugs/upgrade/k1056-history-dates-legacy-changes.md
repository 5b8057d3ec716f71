# K1056: the history dated the changes of 0.3.0 at the upgrade

**Found by** a model that tested the upgrade from 0.3.0.

**Symptom.** `since_seconds` listed old changes as new.

**Cause.** The start derives missing records from the log, and used its own time for transactions that have none.

**Fix.** The history starts after the last change of the legacy writer.

**Cost.** A revert cannot reach a version before the upgrade.

**Tests.** `upgrade_dates_earlier_changes_at_its_own_time.py`.
