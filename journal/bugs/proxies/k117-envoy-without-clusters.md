# An Envoy without clusters got no new app

Found by a model that tested the example proxies on real agents.

To retain a reconnecting client's clusters in an incomplete table, the agent waited for its endpoint request. A client without
clusters sends none. The wait went with [the retention](k112-retained-clusters.md).

Test: `envoy_without_clusters_gets_no_new_app.py`.
