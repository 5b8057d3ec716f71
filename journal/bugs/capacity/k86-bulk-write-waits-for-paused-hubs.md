# A write of 17 changes waited for its region's paused hubs

**Found by** the model that wrote [the bulk class](../../design/bulk.md#both-hubs-of-a-receiving-region). Another model showed it on real agents.

**Symptom.** With both hubs of the owner's region paused, a bulk transaction took over 2 s to leave the region.

**Cause.** Other regions adopted only live items over standby links.

**Fix.** They now adopt whole bulk transactions too, on the bulk channel. A new subscription starts with those of the last second.

**What failed.** At first an adopted transaction crossed only on each region pair's bulk link. It does not always reach the hub that has that link, so it now takes both.

**Cost.** While a node subscribes over a standby link, the small bulk transactions that it forwards cross between regions up to three times.

**Parts.** A transaction above 32 KiB after compression travels in parts, and at first still waited 2.2 to 2.7 s for new hubs. Pushing parts over standby links would have multiplied
an overload, while that caused subscriptions too. It no longer does, and [parts are adopted](../../design/failover.md#the-bulk-class).

**Tests.** `tests/faults/capacity/bulk_class_write_waits_for_paused_hubs.py` and `small_bulk_transaction_leaves_its_region_before_the_paused_hubs_are_replaced`.
`transaction_in_parts_leaves_its_region_in_two_seconds_while_both_hubs_are_paused` took 2.9 s before that.
