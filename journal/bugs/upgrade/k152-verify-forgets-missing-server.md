# `verify` forgets a server that was left on the earlier release

**Found by** a model that tested the fixes of the start.

**Symptom.** After an upgrade from 0.2.0, `verify` [counts the servers that have not appeared](k63-release-versions.md), but not after another restart or a join.

**Cause.** That release stored only a number. It is kept in memory, and any new member lowers it.

**Fix.** The upgrade now converts the tables, which name the members.

**Second fix.** That left an upgrade in which no server keeps its table. Without names, a new server cannot be told from the missing one, and a retired one cannot be removed,
so a stored count could be wrong forever. But an agent that still runs the earlier release keeps dialing its former peers, and those handshakes fail with `version_mismatch`.
Each answer to a survey now names the last such address within 60 s, unless a member has it, and `verify` counts them.

**Cost.** A field in the survey's answer. The count is a lower bound, and includes any agent of another release that dials the fleet.

**Test.** `upgrade_check_forgets_missing_server.py`, also with `--reboot`, which fails without the second fix.
