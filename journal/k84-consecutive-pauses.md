# Two pauses in turn unrouted a healthy server

**Found by** the model that wrote [the heartbeats](heartbeats.md#a-fixed-maximum-age), which listed it as a limit. Another model showed it on real agents.

**Symptom.** A server paused for 3.9 s, and then its only relay. Nodes behind the relay gave fresh empty answers for the server's app.

**Cause.** They heard nothing of the server for 8 s. Only a path of working links extended a heartbeat's life beyond 6.9 s, and both links were silent.

**Fix.** Any path in the link map now extends it to 9 s. A running neighbor withdraws a dead server after 5 s, so an ordinary death still takes 6.9 s.
A neighbor that has not withdrawn it may be paused with newer heartbeats.

**Cost.** A death takes up to 9 s if a neighbor of the dead server fails within the next 5 s, or its withdrawal is late.

**What remains.** Pauses along the only path that add up to 9 s. Behind them the server looks dead, and a longer wait would break P7 on an agent that then hangs.

**Tests.** `tests/faults/consecutive_pauses_unroute_healthy_server.py` and `consecutive_pauses_of_a_server_and_its_only_relay_change_no_route`.
`three_consecutive_pauses_along_the_only_path_change_no_route` is expected to fail.
