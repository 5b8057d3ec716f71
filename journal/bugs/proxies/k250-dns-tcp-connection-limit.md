# K250: nginx followed stops late with many apps

**Found** by a model that tested the example proxies on real agents. With 200 apps of 8 instances, nginx missed stops for 10 s after a reload, and
answered 502 for 12 s after a start.

**Cause.** nginx repeats a truncated SRV query over TCP, on up to eight connections for each app, and opens all before it writes. Above 128
connections the agent closed the oldest, before its query had arrived. The listen backlog was also 128.

**Fix.** The limit is the example's `worker_connections`, 16,384, or a quarter of the descriptor limit. The backlog is the kernel's maximum, also on
a retained socket. Only 128 requests above 1,232 bytes are read at a time, so request buffers stay bounded. Refusing those was tried first, and
failed `a_padded_tcp_request_of_any_length_is_answered`.

**Cost.** More descriptors. A client that does not read holds one response of up to 64 KiB for 10 s on each of its connections.

**Tests.** `nginx_follows_stops_late_with_many_apps.py`, also with `--start`, failed before. `connections_that_open_together_before_their_queries_are_all_served`
covers the server.
