# K252: Envoy used up its retries on one server

**Found** by a model that tested the example on real agents. While 8 of 16 instances refused connections, a tenth of the requests got 503.

**Cause.** The example made six attempts, and endpoints were sorted by address, so one server's were consecutive in the round robin.

**Fix.** Endpoints of one weight are ordered by a hash of their address, and the example makes 31 attempts, at most 25 ms apart.

Outlier detection was not used: it also counts aborted requests, which caused [K196](k196-caddy-skips-recovered-instance.md) and
[K197](k197-aborted-get-fails-other-requests.md) in other proxies.

**Cost.** A request that no instance accepts makes 31 connection attempts, or takes 15 s if they time out. It can still fail if nearly all of over
31 instances refuse, or of over 15 drop packets.

**Tests.** `envoy_fails_requests_while_half_of_instances_refuse.py` failed before. `the_instances_of_one_server_are_not_consecutive` covers the order.
Other xDS tests now sort a locality's endpoints before they compare them.
