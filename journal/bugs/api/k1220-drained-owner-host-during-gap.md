# A drained owner's host resolved to another app during a gap (K1220)

**Found by** a model that tested the fix of [K1021](k1021-host-resolves-to-other-app-during-gap.md). 0.4.0 has it too.

**Symptom.** Between the slices of a drained server's large transaction, its app's host resolved, fresh, to another app's wildcard.

**Cause.** A drained owner never had a gap, since it has no route to lose. Its rows still claim their hosts.

**Fix.** The exemption is removed. A second kind of gap, for hosts only, would have needed another flag in the table's writer and for followers.

**Cost.** While a drained owner has a gap, the empty answers of the apps that lose one of its rows are stale, as for any other owner.

**Tests.** `drained_owner_host_resolves_to_other_app_during_gap.py`.
