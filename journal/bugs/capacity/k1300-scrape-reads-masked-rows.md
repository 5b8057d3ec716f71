# A scrape of the metrics read all rows of all masked owners (K1300)

**Found by** a model, in a profile of 750 agents whose metrics were read every 5 s.

**Symptom.** `collect_hidden_apps` took 16% of the protocol thread in a heal, and 3 to 7% after an overload.

**Cause.** `zroute_apps_without_routes` looks up the app of every row of an unroutable owner. A node that is behind masks most owners, so its scrapes were most expensive when it had least time.

**Fix.** The metric no longer counts an app that has a last known route, so it skips masked owners.

**What remains.** A node that is cut off still reads the rows of the dead owners in each scrape, in slices, and so does the first scrape of a heal.

**Test.** `app_with_a_last_known_route_does_not_count_as_without_routes`.
