# SRV targets stopped resolving under Caddy

Found by a model that tested the example proxies on real agents.

Caddy keeps an SRV answer for 250 ms and resolves a target for each connection. It answered 502 in two cases.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| An app grew from 10 to 1,000 instances | A target without an ID was searched among 512 | The search covers the region | `dns_target_vanishes_when_app_grows.py` |
| A drain | The target is NXDOMAIN at once, and the retries ended before the next refresh | Retries for 600 ms | `caddy_fails_requests_in_documented_deploy.py` |

Letting removed targets resolve would have sent more requests to stopped instances. Cost: a query for such a target of a large app reads its whole
region, and Caddy takes 600 ms to fail a request for an app without instances.
