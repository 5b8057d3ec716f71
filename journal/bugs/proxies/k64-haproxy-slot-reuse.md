# K64: HAProxy sends requests to a stopped instance whose slot is reused

**Found** by a model that tested the proxies from the outside. With 70 instances and requests of 200 ms, five stopped instances
kept getting new requests for the whole run.

**Cause.** The example has 64 template slots, so a freed slot gets another instance at once. HAProxy 2.6 keeps idle connections
per slot, not per address. A connection that was busy during the change goes back into the pool and is used again.

**Fix.** The example sets `pool-max-conn 0`, so every request connects to the slot's current address. More slots would only move the
threshold: a slot is also reused when one instance stops and another starts between two queries. `http-reuse never` still reuses a
connection within one client's session.

**Cost.** One TCP handshake with the instance for each request, which is a round trip.

**Test.** `tests/faults/proxies/haproxy_routes_to_stopped_instance_after_slot_reuse.py`, also with `--draining`.
