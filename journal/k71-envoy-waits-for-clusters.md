# Envoy waited for clusters and endpoints

Found by a model that tested the example proxies on real agents.

After a moment above 10,000 apps, Envoy got no new cluster for 5 minutes. That backoff protected the other streams from slow
listings. A listing now ends at the 10,001st app, so the backoff is gone. The cost is one such listing each second for each wildcard stream.
Test: `xds_lists_no_new_app_after_excess_apps.py`.

Envoy's start also waited 15 s for the endpoints of an app that an incomplete table did not know. Such an app now gets an empty assignment.
Test: `envoy_start_blocked_by_unknown_app.py`.
