# K1310: a follower alternated between two slow upstreams, and never became ready

**Found by** a model that tested the fix of [K1047](k1047-slow-upstream-is-kept.md).

**Symptom.** With 6 MB of rows and 300 kB/s it had no row after 90 s, 8 connections and 27 MB.

**Cause.** The pongs behind the first page were timely. That ended the catch-up timeout and reset its growth, so each connection was dropped during its second page.

**Fix.** A connection has caught up only with a timely pong while no fetch is outstanding. Until then it keeps its timeout, which grows from the last time at which a connection had caught up.

**Cost.** The attempts get 15, 15, 30, 60 and 120 s, so a fetch of 21 s ends after 60 s on a busy machine, against about 20 s in 0.4.0. With several upstreams, a fetch that takes over 2 minutes and has late pongs still never ends.

**Tests.** `follower_alternates_between_slow_upstreams.py`, `timely_pong_during_the_first_fetch_neither_ends_nor_resets_the_catch_up_timeout`.
