# nginx gave no retry after a change of the routes

Found by a model that tested the example proxies on real agents.

nginx answered 502 if a DNS answer changed the upstream during a connection attempt: it ends such a request's retries with
"no live upstreams". The example now passes that case to a [fallback upstream](k67-proxies-follow-stops-late.md), repeatedly if necessary.

A plain `error_page` would also repeat a POST that an instance has received. The fallback therefore requires that `$upstream_addr` ends with
an upstream's name, which means that nginx itself was about to retry. The cost is a second upstream for each app.

Tests: `nginx_fails_retry_when_routes_change.py` and `proxy_retries_only_unsent_posts.py`.
