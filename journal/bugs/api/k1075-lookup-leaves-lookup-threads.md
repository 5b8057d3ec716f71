# K1075: one stale, waiting or large lookup moved its connection to the request threads for good

**Found by** a model that tested the API.

**Symptom.** After one such lookup, every later one on that connection waited behind writes and listings. A proxy's whole pool moved during one outage.

**Cause.** The lookup threads handled only successful answers that they could build at once. For anything else the connection went to
hyper on the request threads, and nothing brought it back.

**Fix.** The lookup threads send a 503 themselves. A lookup that waits, is large or is invalid runs through the router on the request threads with a
duplicate of the socket, and the connection then continues where it was.

**Rejected.** Running the router on the lookup threads would give the large lookups of their blocking pool the same raised priority.

**Cost.** A second descriptor while such a lookup runs.

**What remains.** Connections with TLS are always on the request threads.

**Test.** `tests/faults/api/stale_or_waiting_lookup_leaves_lookup_threads.py`, also with `--wait` and `--large`.
