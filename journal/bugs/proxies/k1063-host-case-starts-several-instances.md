# K1063: each spelling of a host started another instance

**Found by** a model that tested the example proxy.

**Symptom.** Four requests for `blog`, `Blog`, `BLOG` and `bLog` started several instances of one app.

**Cause.** Lookups fold the app to lower case, but the key of the pick was the name as the client had spelled it. The connection pools were split in the same way.

**Fix.** The proxy folds the name where it takes it from the header. The recipe says so for other proxies.

**Rejected.** Folding keys in the library would merge the keys of users that differ in case.

**Cost.** None.

**Tests.** `tests/faults/proxies/host_letter_case_starts_several_instances.py`.
