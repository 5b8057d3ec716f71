# K137: Envoy timed out after three of six attempts

**Found** by a model that tested the example on real agents. While four of five instances dropped packets, Envoy gave 504.

**Cause.** Clusters had no `connect_timeout`. Three attempts at the default of 5 s used up the route's 15 s.

**Fix.** It is now 1 s, as in the other examples. **Cost.** One lost SYN uses up an attempt.

**Test.** `envoy_times_out_while_instances_drop_packets.py`, which failed before.
