# K1230, K1231: the shared start of a split's side lacked two rules of the ordinary one

**Found by** a model that tested the fix of [K1202](k1202-split-holds-requests-beside-routes.md), which caused both.

**Symptom.** If the orchestrator refused one instance of the main release, no other was tried, and the canary kept all requests (K1230). A request that had failed on an instance while
that was being suspended waited 10 s, although it restarted at once (K1231).

**Cause.** The shared start always picked the same instance, and the wait kept that instance among the request's failed routes.

**Fix.** It passes over up to four instances whose starts have timed out. Both kinds of start remove their instance from the failed routes.

**Cost.** A refused start still holds the side's requests for 10 s, since they wait for a route and not for the orchestrator's answer.

**Tests.** `split_never_starts_second_instance.py` and `split_request_waits_for_started_instance.py`.
