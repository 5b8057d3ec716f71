# K355: nginx repeats the nearest region's timeouts

**Found by** a model that tested the fix of K330, which brought back this part of K253.

**Symptom.** The 12 nearest instances drop packets, and the routes change every 9 s. Requests take over 30 s although the next region is healthy.

**Cause,** from reading the code. An interrupted pass starts over in the nearest region until the fourth pass. Starting in the next region instead is K330.

**Fix.** The condition for the alternation counts failed attempts instead of passes. The number of passes says nothing about a region: K330's request had lost
two attempts when it was interrupted, and this one nine. Where each pass has one attempt, the behavior is the same as before.

**Cost.** A request that has failed at four instances of a partly healthy nearest region, and is then interrupted, goes to the next region. If that
drops packets too, it waits 1 s for each instance there or until the next change. nginx has no state from which to tell this case from K355's.

**Test.** `tests/faults/proxies/nginx_repeats_timeouts_of_nearest_region.py` failed before. The cases of K253 and K330 hold unchanged.
