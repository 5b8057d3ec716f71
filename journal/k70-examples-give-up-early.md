# Examples failed requests while some instances refused

Found by a model that tested the example proxies on real agents.

Caddy's three attempts shared a round-robin counter with other requests, and could all go to one refusing instance. It also
had no next region. HAProxy's four retries ended before a region of ten did. Caddy now makes up to 30 retries and then tries the next region, and
HAProxy has one retry for each slot. A request that no instance accepts fails later than before.

Tests: `proxies_fail_requests_while_instances_refuse.py` and `proxy_retries_only_unsent_posts.py`.

Caddy also got SERVFAIL during a restart, when the previous table expired. That ended when DNS began to serve last known routes from any
published table. Test: `dns_fails_queries_that_should_wait_for_restart.py`.
