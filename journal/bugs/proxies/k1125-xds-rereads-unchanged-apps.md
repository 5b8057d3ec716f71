# K1125: xDS read unchanged apps in every poll while others changed

**Found by** a model that tested the proxies.

**Symptom.** Its thread used a whole core, and stops were up to 1 s late.

**Cause.** A read kept its stamp only if the whole table had not changed meanwhile, because the stamp of an app with at most one instance can return to an earlier value.

**Fix.** A lookup of two instances precedes the read. If it finds both, the stamp names a commit, and other apps' changes no longer matter.

**Tests.** `xds_rereads_unchanged_apps_while_others_change.py`, `a_read_of_several_instances_loses_its_stamp_only_by_a_change_of_their_app`.
