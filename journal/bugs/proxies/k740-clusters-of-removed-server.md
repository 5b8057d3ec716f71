# K740: the apps of a removed server stayed as xDS clusters

**Symptom.** After `member remove`, Envoy kept an empty cluster for each app of that server until `retention` ended, and `list_apps` named them. DNS, the HTTP listings, watches and metrics had no trace of it.

**Cause.** Since a removal deletes nothing, the running rows stayed in the table's directory of apps. The agent's own listings skip a removed owner, but readers of the table cannot tell it from a dead one.

**Fix.** While a member is dead and removed, its rows have the standing `Removed`, which takes them out of the directory. That pass also sends watchers the deletes, which had a function of their own.

A flag for the owner in the table would need no pass, but a new readers' format, and a scan of each app's rows in every listing.

**Test.** `removed_server_leaves_empty_clusters.py` failed without the fix.
