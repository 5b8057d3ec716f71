# A forgotten mute passed `status` and `verify`

**Found by** a model that tested the runbook's procedures.

**Symptom.** A backup that was taken during a mute brought the mute back after it had been lifted. The server gave fresh empty
answers for a running app, with no warning. On a muting server, `verify` also printed that tables agree while their digests differed.

**Cause.** `status` never mentioned mutes. A survey compared only the owners that its source could serve, which left out muted
owners, and also those that it was loading or was ahead of.

**Fix.** `status` names each live owner that is muted. A muted owner [is replicated](k1-mute-blocks-repair.md), so surveys compare
it. A node reports the owners that it is loading or is ahead of as lagging.

**What remains.** A restored backup still has the mutes of its time. The agent can [recognize a copy](k14-early-backup-founds-cluster.md), but not whether
its mutes still apply, and dropping them would lose an acknowledged mute whenever a data directory moves. A fix needs the mutes and their sequence
in the link record, like the drain. That was not built; `restored_backup_revives_lifted_mute.py --require-route` is expected to fail.

**Tests.** `restored_backup_revives_lifted_mute.py` and `verify_passes_on_server_with_outdated_table.py` in `tests/faults/`, and
`muted_owner_stays_unroutable_across_a_restart`.
