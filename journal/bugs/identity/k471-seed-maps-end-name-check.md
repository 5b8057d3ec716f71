# K471: a namesake with many seeds passes the name check

**Found by** a model that tested the fix of [K272](../membership/k272-start-asks-one-seed.md), which had introduced it.

**Symptom.** Eight seeds rebooted, and reached the original 0.8 s later. A copy that started meanwhile joined, and the original's route was stale or missing for up to 4 s.

**Cause.** Without a ready neighbor, the name check waits for six link maps, which take about 2 s at one for each round of anti-entropy. `request_seed_maps` asks all further seeds
at once, and their replies counted too.

**Attempt, left out.** The reply to such a request did not count toward the six, and the script held in four of four runs. But with it
`bulk_transaction_reaches_a_region_before_its_paused_hubs_are_replaced` missed its 1.5 s. That is not traced. The attempt changes only starts, so that test may depend on its seed (K86).

**Test.** `namesake_passes_name_check_with_many_seeds.py`, expected to fail.
