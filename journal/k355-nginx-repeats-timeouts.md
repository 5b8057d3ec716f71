# K355: nginx repeats the nearest region's timeouts

**Found by** a model that tested the fix of K330, which brought back this part of K253.

**Symptom.** The 12 nearest instances drop packets, and the routes change every 9 s. Requests take over 30 s although the next region is healthy.

**Cause,** from reading the code. An interrupted pass starts over in the nearest region until the fourth pass. Starting in the next region instead is K330.

**Open.** No fix was tried.

**Test.** `tests/faults/nginx_repeats_timeouts_of_nearest_region.py`, expected to fail.
