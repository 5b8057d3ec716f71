# `verify` forgets a server that was left on the earlier release

**Found by** a model that tested the fixes of the start.

**Symptom.** After an upgrade from 0.2.0, `verify` [counts the servers that have not appeared](k63-release-versions.md), but not after another restart or a join.

**Cause.** That release stored only a number. It is kept in memory, and any new member lowers it.

**Fix.** The upgrade now converts the tables, which name the members.

**What remains.** An upgrade in which no server keeps its table. Without names, a new server cannot be told from the missing one, and a retired one cannot be removed. A stored count
could therefore be wrong forever. It was not built.

**Test.** `upgrade_check_forgets_missing_server.py`, which is expected to fail with `--reboot`.
