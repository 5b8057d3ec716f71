# K135: the documented rollback routed drained servers and dead instances

Obsolete: release 0.4.0 has no rollback.

**Found by** a model that tested the operator's procedures.

**Symptom.** After the runbook's rollback, the rows of a drained server, of a rebooted host and of an expired lease were fresh routes.

**Cause.** The procedure applied a listing, in which such rows are `running`. It also moved the whole data directory, with the drain and
the mutes. Its test had a copy of the steps, and only healthy rows.

**Fix.** The runbook's commands turn unroutable rows into `stopped`, drain before they write, and move only the log. No server needs
`bootstrap` any more. They also serve 0.2.0, which cannot read log format 3.

**Cost.** The orchestrator must write a drained server's instances again, since a listing does not say why a row is unroutable. The
commands need `jq`.

**Tests.** `rollback_routes_drained_and_dead_instances.py`, which failed with the earlier steps, and
`rollback_to_previous_release_never_becomes_ready.py`. Both run the runbook's own commands, for either release, and check that it refuses
the log and leaves it unchanged.

[K282](k282-rollback-undoes-stops.md) has since replaced the listing with a conversion of the log.
