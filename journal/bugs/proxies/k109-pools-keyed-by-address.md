# Pooled connections reached a stopped instance

Found by a model that tested the example proxies on real agents.

An instance stopped and closed its listener, but still served open connections. Another then took its address, and the
stopped one answered all of its requests, even those of another app. Every example pooled connections by address. Envoy and gRPC showed it
only if the stop and the start were in one update.

| Proxy | Fix | Cost |
| --- | --- | --- |
| Rust, Go | The pool key has the node, ID and app | Instances at one address share no connections |
| Envoy, gRPC | The endpoint's host name identifies the instance | Larger assignments |
| Caddy | It pools by SRV target. Under `_proxy.zroute.internal` a target identifies the instance | A second set of names. Renaming the existing targets would fail HAProxy's requests at the upgrade |
| nginx | A connection is reused for 1 s, and is idle for at most 300 ms | One connection a second for each concurrent request: 1,447 sockets in `TIME_WAIT` after 25 s with 60 clients. By calculation, over 470 clients of one instance need `tcp_tw_reuse` |

Two earlier settings failed. An idle timeout alone does nothing under load. `keepalive_time 200ms` and Caddy's `keepalive off` made one connection for each slow request, and a
model that tested them exhausted the source ports. `Connection: close` leaves `TIME_WAIT` to the instance only if that closes first, which a proxy cannot ensure.

nginx matches pooled connections by socket address, so no DNS answer separates two instances there. Its 1.3 s therefore count from when the old instance
closes its listener. If that is after the stop, they add to nginx's refresh of 1 s. Only a lifetime of 0.4 s would keep the sum within 1.4 s, and that is the setting that failed.
`keepalive_time 300ms` with `keepalive_timeout 100ms` was tried too. It passes `proxy_exhausts_source_ports.py` only because that ends after 25 s: run for 55 s, it failed
8,993 of 16,960 requests, against none with the example's settings.

The case `nginx --late` used to hold by chance, whenever no connection reached its lifetime in the last 0.5 s of the old listener. The old instance now closes its
connections in that interval, and the case failed in 31 of 32 runs. The other run, on an overloaded machine, was not traced. A pause
of the load would explain it, so a run that holds after one now gives no verdict.

The row's version in the key of the Rust and Go pools would also separate two processes with one ID. It is left out because each change of a weight
would then leave idle connections behind, and a row that its owner has written again is the same instance.

Tests: `an_instance_keeps_its_hostname_until_it_stops`, `pooled_connection_reaches_stopped_instance.py` and `pooled_connection_survives_replacement_at_same_address.py`.
The last failed for nginx and Caddy before these settings, and is expected to fail with `nginx --late`. `instances_at_one_address_have_different_targets` covers
the targets, and `proxy_exhausts_source_ports.py` the cost.
