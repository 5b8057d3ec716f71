# A forgotten mute passed `status` and `verify`

**Found by** a model that tested the runbook's procedures.

**Symptom.** A backup that was taken during a mute brought the mute back after it had been lifted. The server gave fresh empty
answers for a running app, with no warning. On a muting server, `verify` also printed that tables agree while their digests differed.

**Cause.** `status` never mentioned mutes. A survey compared only the owners that its source could serve, which left out muted
owners, and also those that it was loading or was ahead of.

**Fix.** `status` names each live owner that is muted. A muted owner [is replicated](k1-mute-blocks-repair.md), so surveys compare
it. A node reports the owners that it is loading or is ahead of as lagging.

A restored backup still had the mutes of its time. Dropping those of any [copy](k14-early-backup-founds-cluster.md) would lose an acknowledged mute whenever a
data directory moves. So the link record now has the mutes and their sequence, like the drain. A start adopts later ones from its predecessor's record
before it publishes its table, and saves them. The sequence has a file of its own, since 0.2.0 accepts only names in `muted.json`.
The record leaves at once: with the usual 60 ms between records, the script's kill sometimes came first.

**What remains.** Peers keep the record only in memory, and it has no mutes if there are over 64. If no neighbor of the start has the latest, the backup's mutes
stay, and `status` names them. `restored_backup_revives_lifted_mute.py --require-route --restart-peers` is expected to fail.

**Cost.** One byte in each link record, and the names on a server with mutes. A mute syncs two files.

**Tests.** `restored_backup_revives_lifted_mute.py` and `verify_passes_on_server_with_outdated_table.py` in `tests/faults/`, and
`muted_owner_stays_unroutable_across_a_restart`.
