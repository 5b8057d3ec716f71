# gRPC and nginx followed stops late

Found by a model that tested the example proxies on real agents.

## gRPC

It called a stopped instance for 19 s. Its round robin keeps a locality's previous list while a new endpoint is connecting. An attempt lasts 20 s by default, and the example now
limits it to 1 s. That also limits the backoff to 0.8 s. With the [interval between updates](k130-grpc-rolling-deploy.md), a stop can still take 2 s. A timeout of 0.7 s for both would fail
connections over paths with a round trip of 350 ms. `grpc_keeps_stopped_instance_while_another_connects.py` failed before, and is expected to fail with `--default-timeout`.
`grpc_misses_stops_while_reconnecting_to_crashed_instance.py` covers a reconnection.

Two attempts to fix it in the server were undone:

| Attempt | Result |
| --- | --- |
| A locality for each endpoint | One update took gRPC 2.5 s with 1,000 localities, 0.26 s with 256 and 17 ms with 64 |
| The same for up to 64 endpoints | gRPC retains a removed locality with its connection. Calls failed at the descriptor limit after about 1,000 stops. A server that returned from a drain resumed its backoff, and calls failed for 8 to 13 s |

A model that tested the second attempt found its failures. Tests: `grpc_keeps_connections_to_stopped_instances.py` and `grpc_fails_calls_to_returned_server.py`.

A third attempt stayed a prototype. Each locality had a twin with one refusing endpoint, and the two exchanged their endpoints at every removal. gRPC replaces a list
without a ready endpoint at once, and also adopts one whose endpoints have all failed. So `--default-timeout` held, the stop took no measurable time, and no locality was retained.
But the twins update separately, and both are in `TRANSIENT_FAILURE` for a moment. Without any fault, 25 stops failed 14 of 49,711 calls on eight channels and 2 of 12,644 on one,
even with a new host name for each refusing endpoint. Without twins none of 50,476 failed. The bug needs an instance that does not answer, whereas these failures would come with ordinary deploys.

gRPC also acknowledges an update before it applies it, and fell 2 s behind in an app of 1,000 that changed often. The same interval fixes that. Test: `grpc_falls_behind_changes_of_large_app.py`.

## nginx

It followed stops after 2 s, or 2.9 s in a large app, and with 300 apps it failed 4 to 7% of the requests.

nginx resolves one second after an answer expires, so `valid=1s` means 2 s. Without `valid=`, the TTL of 0 gives 1 s, but an error is kept for 10 s.
Under `_proxy.zroute.internal`, an app without a route therefore has a placeholder address instead of an error. The agent drops nginx's queries instead of
answering SERVFAIL, which would freeze the upstream. The other two symptoms were overflows of nginx's one resolver socket, so each upstream now has four.
The longest delay fell to 0.99 s, and to 0.94 s with 250 instances.

The first fix was a second upstream with `valid=1s` for when the main one had no server. It kept an app's last instance for 2 s, which now takes 0.97 s.

Cost: twice the DNS queries, and nginx logs a failed connection for each request to an app without instances. Tests, which each failed before:
`nginx_routes_to_stopped_instance_beyond_limit.py`, `nginx_fails_requests_with_many_apps.py` and `nginx_routes_to_last_instance_beyond_limit.py`.
