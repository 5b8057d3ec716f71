# K63: two incompatible releases have one version

**Found** by models that tested the upgrade and the rollback.

**The version.** 26a8a18 changed the wire protocol but still reported 0.1.0, so the alert for mixed releases could not fire. The changelog now calls it 0.2.0, and this
release is 0.3.0. `incompatible_releases_report_one_version.py` shows it.

**The rollback.** The runbook sent every server through the procedure for a lost disk, after which no peer had any row. It now has the steps for each earlier release.
`rollback_to_previous_release_never_becomes_ready.py` used to pass as soon as the runbook mentioned a rollback. It now performs those steps, for both releases.

**The check.** `verify --all` omitted a server that was left on the old release, since it never became a member. Those releases stored no names, but the
number of live members, so `verify` now reports how many have not appeared. It does so until the agent's next restart, and a new server offsets a missing one.
From this release on, [the names are stored](../recovery/k13-start-without-quorum.md). `upgrade_check_omits_server_left_on_old_release.py` shows it.
