# K282: the documented rollback undid acknowledged stops

Obsolete: release 0.4.0 has no rollback.

**Found by** a model that tested the operator's procedures.

**Symptom.** An instance that was stopped during the rollback was a fresh route afterwards. A server that was down lost its drain and its rows.

**Cause.** The procedure saved a listing while the agent accepted writes, and applied it with `--replace` after the earlier release had
accepted more. It also could not restore a row at `0.0.0.0` on 0.2.0, or over 64 MiB of rows.

**Fix.** `zroute downgrade-log` converts the log while it holds the data directory's lock, so no write falls between the two releases. Formats
1 and 2 are format 3 without write times, so versions, the drain and the boundary of the last reboot all stay. The listing and `jq` are gone from the
procedure, and no request fails for lack of rows.

**Rejected.** A private API address for both agents would have closed the two windows. But a server that returns later has no quorum, and so no listing.

**Cost.** One more command. Rows whose verdict the earlier format lacks become `stopped`. The earlier release still starts without a table,
so the runbook first recovers lost disks.

**Tests.** `rollback_undoes_acknowledged_stop.py`, and the unit tests of `log/downgrade.rs`. The finder's script placed one stop in either window,
and failed in 4 of 4 runs. It now stops instances throughout, so that it depends on no step.

**Changed test.** `rollback_support.py` had let each agent in turn take 60 s to become ready. All must now be ready within 60 s, as in the first version
of `rollback_to_previous_release_never_becomes_ready.py`.
