# K1077: `explain` did not say why a suspended instance could not start

**Found by** a model that tested the release.

**Symptom.** It named only the state after a reboot of the host.

**Cause.** The state's verdict came first, and had one reason.

**Fix.** The reason of a `starting` or `suspended` row also names a reboot, or why its owner is not routed. The verdict stays `not_running`, on which programs may depend.

**Tests.** `explain_hides_why_suspended_app_cannot_start.py`.
