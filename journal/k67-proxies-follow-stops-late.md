# gRPC and nginx followed stops late

Found by a model that tested the example proxies on real agents.

## gRPC

It called a stopped instance for 19 s. Its round robin keeps a locality's previous list while a new endpoint is connecting. This is still open, and
`grpc_keeps_stopped_instance_while_another_connects.py` is expected to fail. Two attempts were undone:

| Attempt | Result |
| --- | --- |
| A locality for each endpoint | One update took gRPC 2.5 s with 1,000 localities, 0.26 s with 256 and 17 ms with 64 |
| The same for up to 64 endpoints | gRPC retains a removed locality with its connection. Calls failed at the descriptor limit after about 1,000 stops. A server that returned from a drain resumed its backoff, and calls failed for 8 to 13 s |

A model that tested the second attempt found its failures. Tests: `grpc_keeps_connections_to_stopped_instances.py` and `grpc_fails_calls_to_returned_server.py`.

gRPC also acknowledges an update before it applies it, and fell 2 s behind in an app of 1,000 that changed often. An app's updates are now spaced, which gave 0.54 s.
Cost: a change that closely follows another waits up to 0.5 s in an app of 1,000, also for Envoy. Test: `grpc_falls_behind_changes_of_large_app.py`.

## nginx

It followed stops after 2 s, or 2.9 s in a large app, and with 300 apps it failed 4 to 7% of the requests.

nginx resolves one second after an answer expires, so `valid=1s` means 2 s. Without `valid=`, the TTL of 0 gives 1 s, but an error is kept for 10 s.
The example now has one upstream of each kind, and uses the slower one only when the other has no server. The agent drops nginx's queries instead of
answering SERVFAIL, which would freeze the main upstream. The other two symptoms were overflows of nginx's one resolver socket, so each upstream now has four.
The longest delay fell to 0.99 s, and to 0.94 s with 250 instances.

The fallback still takes 2 s, which affects an app's last instance. `valid=` counts whole seconds and is the only control over errors, so the
alternative is 11 s of failed requests after each start from zero.

Cost: three times the DNS queries. Tests: `nginx_routes_to_stopped_instance_beyond_limit.py` and `nginx_fails_requests_with_many_apps.py`.
`nginx_routes_to_last_instance_beyond_limit.py` is expected to fail.
