# K255: one aborted GET was repeated on every pooled connection

**Found** by a model that tested the example proxies on real agents. Under 150 clients, the Go proxy delivered such a GET up to 143 times, and Caddy up to 77.

**Cause.** Go's transport replays a GET whenever a reused connection closes without a response. The Go proxy intercepts that, but counted only distinct instances.

## Go: fixed

After the first replay, a request uses new connections, so it is delivered at most five times. The cost is a handshake for each such attempt.

## Caddy: open

Caddy has no setting that prevents the replay, which happens within one of its attempts. Only a smaller pool bounds it.
With `keepalive_idle_conns_per_host 2` there were at most 8 deliveries, but `proxy_exhausts_source_ports.py caddy`, run for 55 s, failed 317 requests without
any fault. `keepalive off` failed in the same way for [K109](k109-pools-keyed-by-address.md). The replays go to one instance for each attempt, and a POST is not repeated.

**Test.** `proxy_repeats_aborted_get_on_every_pooled_connection.py` failed before with `go`, and is expected to fail with `caddy`.
