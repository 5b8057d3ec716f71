# Envoy failed large uploads while one instance was down

**Found by** a model that tested 66efb43.

**Symptom.** With one of two instances down, 4 of 8 POSTs of 4 MiB got 503 or 507.

**Cause.** Envoy reads a body while it connects, and abandons its retries once the body exceeds the route's buffer, by default
1 MiB. It does so even if no instance has received a byte.

**Fix.** The example sets `request_body_buffer_limit` to 64 MiB.

**Cost.** Envoy holds up to 64 MiB for each upload instead of 1 MiB, until the response starts.

**Tests.** `envoy_fails_large_post_while_instance_is_down.py`, also with `--refuse`. It held with 60 MiB too.

## What remains (K434)

A larger body still fails (`--mib 128`). The hope was that flow control would pause the client below the new limit until a
connection exists, but that run shows that it does not. Without a limit, one client could use all of Envoy's memory.
