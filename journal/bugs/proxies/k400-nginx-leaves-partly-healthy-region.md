# K400: nginx leaves a partly healthy region for an unreachable one

**Found by** a model that tested the fix of [K355](k355-nginx-repeats-timeouts.md), which caused it.

**Symptom.** A request fails at four instances of the nearest region, and a route changes. If the next region drops packets, the request has no answer after 30 s. It took at most 10 s before.

**Cause.** After an interruption nginx starts in one region or the other, and it has no state from which to tell which of them works.

**Open.** Each choice of that region has been tried, as K253, K330 and K355. The present one stays, since it needs faults in two regions and K355 needed one.

**Test.** `tests/faults/proxies/nginx_leaves_healthy_nearest_region_after_four_failures.py` is expected to fail.
