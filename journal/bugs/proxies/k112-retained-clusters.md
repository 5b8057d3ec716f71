# Retained clusters ended Envoy's stream

Found by a model that tested the example proxies on real agents.

While the table was incomplete, the agent kept a client's clusters and added the listed apps. Above 10,000 together, it refused
the client's endpoint request on each new stream, so Envoy missed every stop.

A retained cluster has no last known route, and so an empty assignment: its requests fail with or without it. The retention is removed, at no cost.

Tests: `a_wildcard_on_an_incomplete_table_gives_a_reconnecting_client_the_apps_with_last_known_routes` and `retained_clusters_end_envoy_stream.py`.
