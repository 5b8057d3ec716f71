# Examples failed requests while some instances refused

Found by a model that tested the example proxies on real agents.

Caddy's three attempts shared a round-robin counter with other requests, and could all go to one refusing instance. It also
had no next region. HAProxy's four retries ended before a region of ten did. Caddy now spaces its attempts by 150 ms and then makes more in the next region, or again in
the only one. HAProxy has one retry for each slot. A request that no instance accepts fails later than before.

In an app with one region, six attempts could all reach refusing instances. Skipping an instance for 3 s after a failure caused
[K196](k196-caddy-skips-recovered-instance.md), whose fix makes up to 34 attempts instead.

`lb_retries 30` on pooled connections was undone: a model that tested it crashed 12 of 12 instances with one GET.
`lb_retry_match` did not prevent that. Go's transport replays a GET after a pooled connection closes, so Caddy sees only the refused connection.

Tests: `proxy_retries_only_unsent_posts.py`, `proxy_repeats_crashing_get_on_every_instance.py` and `proxies_fail_requests_while_instances_refuse.py`, with `--majority` for one region.

Caddy also got SERVFAIL during a restart, when the previous table expired. That ended when DNS began to serve last known routes from any
published table. Test: `dns_fails_queries_that_should_wait_for_restart.py`.
