# K130: gRPC missed every stop during a rolling deploy

**Found** by a model that tested the example client on real agents. With a replacement every 100 ms and handshakes of 300 ms, calls reached stopped instances for the whole deploy.

**Cause.** gRPC adopts a locality's new list once each endpoint has reported a state. One whose connection attempt began under an earlier list
reports only when the attempt ends. Each update replaced the waiting list.

**Fix.** After two updates of an app within 1 s, a gRPC stream gets none for 1 s, in which the example's connection timeout ends those attempts. This replaces the
interval of 0.5 ms for each endpoint, which also delayed Envoy.

| Option, not built | Defect |
| --- | --- |
| A locality for the endpoints of each update | gRPC retains each removed locality with a connection, as in the [attempt for K67](k67-proxies-follow-stops-late.md) |
| Ring hash | Calls wait for a connecting endpoint, and the load is uneven |

**Cost.** A start or stop that closely follows two other changes of its app reaches gRPC up to 1 s later.

**Tests.** `grpc_misses_stops_during_rolling_deploy.py`, which failed before, and `a_grpc_client_gets_at_most_two_updates_in_a_second`.
