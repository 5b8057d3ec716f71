# An agent at a new address kept its dead predecessor alive

**Found by** two models that tested membership and a record of clients' requests.

**Symptom.** A host that returned at another address within 7 s exited every 12 s because its name was taken. Its dead instances
stayed fresh routes for as long as a supervisor restarted it.

**Cause.** It sent heartbeats before it had checked its name. A heartbeat names no process, so peers credited them to the previous
address, and reported that as alive.

**Fix.** A node records its own heartbeat only once it has joined. Receivers cannot filter instead, because heartbeats are relayed.

**Cost.** The heartbeats of a restarted agent resume one round trip later.

**Tests.** `waiting_clone_does_not_keep_a_dead_original_alive`, `agent_at_new_address_fences_itself.py` and `namesake_heartbeats_keep_dead_server_routed.py`.
