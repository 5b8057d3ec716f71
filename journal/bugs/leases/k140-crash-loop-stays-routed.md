# An agent in a restart loop kept a crashed instance routed

**Found by** a model that tested the fixes against a record of requests.

**Symptom.** With a dead neighbor, each start took 3 s. An agent that was restarted every 2.5 s stayed routed and never acted on a failed check.

The cause, the fix and its cost are those of [K139](../membership/k139-unready-owner-stays-routed.md).

**Tests.** `owner_that_restarts_before_each_start_ends_is_unrouted_until_it_is_ready` and `crash_loop_keeps_crashed_instance_routed.py`.
