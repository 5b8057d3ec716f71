# The remaining lost writes and wrong answers

Each row of "Lost writes", "Wrong routes" and "Tools" in the [known issues](../../docs/known-issues.md) has a failed attempt, or a pair of executions that give a node equal inputs and need different answers.

| Id | Failed attempt | Pair of executions |
| --- | --- | --- |
| K13 | [A restored disk does not count itself](../bugs/recovery/k13-start-without-quorum.md) | [A snapshot, or a new container](unverified-rows.md#what-no-design-avoids) |
| K89 | [Answer with the loaded pages](../bugs/recovery/k89-incomplete-last-copy.md) | None is needed: no whole copy of the rows exists |
| K291 | | [An unknown holder, or none](unverified-rows.md#what-no-design-avoids) |
| K604 | | [A revert, or a replacement's delete](restored-memory.md#what-the-inputs-cannot-decide). A round trip before each commit, or a hash of the content in each base, would tell them apart, and neither was built |
| K14 | [Trust a sole member's disk only with `bootstrap`](../bugs/membership/k14-early-backup-founds-cluster.md) | [A snapshot, or a fleet of one](unverified-rows.md#what-no-design-avoids) |
| K11 | [Keep the live boot while it has heartbeats](live-boot.md#copies-k11) | [A copy, or a reboot during a suspension](../bugs/identity/k11-copied-configuration.md) |
| K752 | [The survivor publishes an uncovered summary](stop-summaries.md#two-processes-of-one-boot) | Only for a copy that is cut off |
| K304 | [A history of keys](../bugs/identity/k304-foreign-disk-during-cut.md) | Another cluster, or a second founding |
| K603 | [No verdict supersedes its write](../bugs/recovery/k603-verdict-beside-lost-deletes.md#a-failed-attempt-at-what-remains) | Only for the present replicated state |
| K87 | | [A write that only the crashed node has shown, or none](../bugs/api/k87-dead-owner-listings-differ.md). A disk write before each listed change would tell them apart, and was not built |
| K760 | | [A snapshot of a stopped disk, or that disk](../bugs/api/k760-snapshot-of-a-stopped-disk.md) |
