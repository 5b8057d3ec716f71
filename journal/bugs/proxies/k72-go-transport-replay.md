# The Go proxy repeated a request on a stopped instance

Found by a model that tested the example proxies on real agents.

`http.Transport` replays a GET by itself after a reused connection closes. It made no lookup, so an instance that had
stopped meanwhile got the request.

The transport has no switch for that, but calls its `Proxy` hook before each transmission. The hook now fails the second call, and the proxy picks
again. The instance is not excluded, since a healthy one may close an idle connection. The cost is one context for each attempt.

The first version did not count those picks, and a model that tested it crashed up to 17 instances with one GET. A request now reaches at most four addresses.

Tests: `go_proxy_retries_on_stopped_instance.py` and `proxy_repeats_crashing_get_on_every_instance.py`.
