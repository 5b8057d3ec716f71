# K1061: after scale to zero, a canary got every request

**Found by** a model that tested the example proxy.

**Symptom.** With `--split release:v2:0` and both releases suspended, the proxy started only the canary, which then got 400 of 400 requests.

**Cause.** The start ignored the split, and an empty side falls back to the other. So once either side had a route, the other was never started.

**Fix.** A request looks for a route on its own side, with `Selection::restrict_to_side`, and starts an instance of that side if there is none.
It falls back only if that fails. A request for the canary starts it too, but takes another route meanwhile.

**Rejected.** Passing the split to the start alone: the key is the app, so 5% of apps would still start only their canary, and a canary that outlives the other side
would keep everything. Never starting the canary leaves it without its share. Holding a request for a starting canary would delay 5% of requests by 10 s
whenever a canary never becomes healthy. A fallback for both sides sends all requests to the canary while the main release boots.

**Cost.** One method of `Selection`. C, Go and HTTP have no such option, and their proxies must check the metadata of the route. While a side has no route, its requests take up to three more picks.

**Tests.** `restricted_selection_keeps_its_side_and_has_no_fallback`, and `tests/faults/proxies/started_canary_gets_all_requests.py`, also with `--zero`.
