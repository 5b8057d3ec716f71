# K162: two agents with one name evicted each other's connection, and neither exited

**Found by** a model, with the simulator's `duplicate-name` faults. It was not run on real agents.

**Symptom.** A clone joined while the original was paused. A minute after the pause both still ran, in 29 of 32 seeds.

**Cause.** A node keeps one connection for each name, and the newer one won. The nearer process dialed again at once, so the farther one never kept a
connection for the round trips in which it would have learned of its namesake.

**Fix.** A process that has been replaced and returns must wait until the other's connection is 2 s old. An ordinary restart has a new incarnation and does not wait.

**Cost.** A few seconds more until one of two namesakes exits, if they have only one peer.

**Test.** `one_of_two_namesakes_exits_although_only_one_is_near_their_peer`, whose scenario gave the figure above without the fix.
