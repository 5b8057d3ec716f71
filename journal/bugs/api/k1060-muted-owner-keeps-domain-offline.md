# A muted owner's rows still claimed their hosts

**Found by** a model that followed the runbook on 0.4.0.

**Symptom.** After the mute of a faulty server, its row still made another app's domain a conflict, and took a name under its wildcard. No listing showed that row.

**Cause.** A mute only changed the owner's visibility, which the host index ignores so that a dead server keeps its domains.

**Fix.** The owner's word in the table has a third value beside confirmed and unconfirmed, with which its rows claim nothing. It survives a restart, and lasts until an unmuted owner
has been confirmed. Followers get none of a muted owner's rows, and fetch them after the unmute. A flag in their frames was rejected, since it would need a new version of their protocol.

**By design.** A drain keeps its claims: a server in maintenance may hold an app's only rows. The runbook now says so.

**Tests.** `muted_owner_claims_no_host_also_across_a_restart`, and `muted_owner_keeps_domain_offline.py`, also with `--follower`.
