# K1047: a stale follower kept its slow upstream

**Found by** a model that tested followers.

**Symptom.** It stayed stale beside a healthy upstream.

**Cause.** Only silence and the upstream's view of the fleet were reasons for a change.

**Fix.** A follower whose last timely pong has expired takes any upstream that routes over half of the owners. Pongs wait behind the first fetches, and a change repeats those, so a new connection gets as long as the follower has been stale, from 15 s to 2 minutes.

**Tests.** `stale_follower_keeps_slow_upstream.py`, `upstream_whose_pongs_expire_in_transit_is_replaced_and_the_next_one_gets_time_to_catch_up`.
