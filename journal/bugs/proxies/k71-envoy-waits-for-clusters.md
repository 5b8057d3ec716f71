# Envoy waited for clusters and endpoints

Found by a model that tested the example proxies on real agents.

After a moment above 10,000 apps, Envoy got no new cluster for 5 minutes. That backoff protected the other streams from slow
listings. A listing now ends at the 10,001st app, so the backoff is gone. The cost is one such listing each second for each wildcard stream.
Test: `xds_lists_no_new_app_after_excess_apps.py`.

That script first crossed the limit with one write of 10,000 apps, and failed now and then under load. Such a write becomes visible in slices.
A listing between two slices is correct, but Envoy then loads thousands of clusters and removes them, which took 12 s for 5,000. A write of 9,000 apps
did the same. Most runs passed only because the write fell into the second after the previous listing. The script now lets Envoy load 9,999 apps
first, and crosses the limit with two. Its limit of 10 s is the same, and it still fails on 0.2.0.

Envoy's start also waited 15 s for the endpoints of an app that an incomplete table did not know. Such an app now gets an empty assignment.
Test: `envoy_start_blocked_by_unknown_app.py`.
