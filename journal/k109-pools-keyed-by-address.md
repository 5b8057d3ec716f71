# Pooled connections reached a stopped instance

Found by a model that tested the example proxies on real agents.

An instance stopped and closed its listener, but still served open connections. Another then took its address, and the
stopped one answered all of its requests, even those of another app. Every example pooled connections by address. Envoy and gRPC showed it
only if the stop and the start were in one update.

| Proxy | Fix | Cost |
| --- | --- | --- |
| Rust, Go | The pool key has the node, ID and app | Instances at one address share no connections |
| Envoy, gRPC | The endpoint's host name identifies the instance | Larger assignments |
| nginx, Caddy | Idle connections close after 2 s | More connections under sparse load |

nginx and Caddy keep the bug if the address passes on before its connections have been idle for 2 s. `keepalive_time 200ms` and `keepalive off` fixed that, and were
undone: a model that tested them exhausted the source ports at about 470 connections/s to one instance off loopback. `Connection: close` leaves `TIME_WAIT` to the instance only
if that closes first, which a proxy cannot ensure. HAProxy's `pool-max-conn 0` passes the same test, `proxy_exhausts_source_ports.py`.

The row's version in the key of the Rust and Go pools would also separate two processes with one ID. It is left out because each change of a weight
would then leave idle connections behind, and a row that its owner has written again is the same instance.

Tests: `an_instance_keeps_its_hostname_until_it_stops`, `pooled_connection_reaches_stopped_instance.py` and `pooled_connection_survives_replacement_at_same_address.py`.
The last is expected to fail for nginx and Caddy.
