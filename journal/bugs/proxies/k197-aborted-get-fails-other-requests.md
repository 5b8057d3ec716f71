# K197: one aborted GET made nginx fail other requests

**Found** by a model that tested the example proxies on real agents.

Three GETs in 8 s whose handler closed the connection made about half of all other requests fail.

**Cause.** nginx repeats such a GET on every instance, and then skips each as failed. No setting makes it count only failed connection attempts.

**Fix.** A request that finds no server goes to a second upstream with the same instances and `max_fails=0`. A failure now only changes the order of attempts. That also ends
the failures just after an instance recovers. The first upstream still counts failures, or an instance that drops packets would delay its whole share of requests by 1 s.

**Cost.** Twice the DNS queries and zone memory. If every instance drops packets, a request waits 1 s for each instead of failing at once.

**Tests.** `one_aborted_request_fails_all_requests.py`, which failed before, and `caddy_fails_requests_after_instances_recover.py nginx`. HAProxy, Caddy and Envoy pass the first, also with `--refusing`.
`nginx_fails_requests_with_many_apps.py` now repeats both upstreams for each app.

**A regression of this fix,** found by a model that tested it: the second pass ended with its upstream's name, which started another, so five instances
got one aborted GET 110 times. A limit of two passes brought K119 back. The passes now end once a later one has sent the request.
`nginx_repeats_aborted_get_in_eleven_passes.py` fails without this.
