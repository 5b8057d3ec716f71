# K1062: the example proxy started an instance, but failed the request at once

**Found by** a model that tested the example proxy.

**Symptom.** The only running instance refused connections. The proxy woke a suspended one, and answered 502 within milliseconds.

**Cause.** The wait for a route counted the instance that had just failed.

**Fix.** The wait repeats the pick with the exclusions of the request. An instance that the request starts leaves those exclusions, since it may have refused
the connection because it was being suspended. The attempts therefore have their own counter.

**Rejected.** An exclusion list for `wait_for_route` would change three public interfaces, and `watch_app` already allows the loop.

**Cost.** None.

**Tests.** `tests/faults/proxies/proxy_starts_instance_without_holding_request.py`.
