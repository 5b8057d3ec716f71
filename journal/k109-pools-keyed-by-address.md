# Pooled connections reached a stopped instance

Found by a model that tested the example proxies on real agents.

An instance stopped and closed its listener, but still served open connections. Another then took its address, and the
stopped one answered all of its requests, even those of another app. Every example pooled connections by address. Envoy and gRPC showed it
only if the stop and the start were in one update.

| Proxy | Fix | Cost |
| --- | --- | --- |
| Rust, Go | The pool key has the node, ID and app | Instances at one address share no connections |
| Envoy, gRPC | The locality and the host name identify the instance | See [gRPC's localities](k67-proxies-follow-stops-late.md) |
| nginx | A connection is reused for at most 300 ms | More connections |
| Caddy | No pool, since it has no age limit | A connection for each request |

The row's version in the key of the Rust and Go pools would also separate two processes with one ID. It is left out because each change of a weight
would then leave idle connections behind, and a row that its owner has written again is the same instance.

Tests: `pooled_connection_reaches_stopped_instance.py` and `pooled_connection_survives_replacement_at_same_address.py`.
