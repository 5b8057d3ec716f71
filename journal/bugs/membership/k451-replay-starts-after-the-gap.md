# K451: a replay began after the change that a node had missed

**Found by** a model, with simulator seed 280017345 at 66efb43. It was not run on real agents.

**Symptom.** Both hubs of a region paused, 0.4 s apart. A change from between the two pauses took over 2 s to reach the third rank of that region.

**Cause.** A node asks a new supplier to replay from the time at which it last heard a subscribed uplink. After its parent had paused, the node subscribed to the second hub, which paused
before it answered. That hub's last hello still counted, although it had never supplied the node. So the replay over the standby link began after the change, which was left to anti-entropy.

**Fix.** An uplink counts only once it has confirmed the subscription (`select_parents`).

**Cost.** Such a replay is longer. A supplier keeps only the items of the last second.

**Test.** `change_arrives_promptly_although_the_second_hub_pauses_before_it_confirms_a_subscription` broke P3 without the fix.
