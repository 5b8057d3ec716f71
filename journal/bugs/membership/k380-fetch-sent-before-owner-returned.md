# K380: a stalled fetch that preceded its owner's return was never bypassed

**Found by** a model, when longer messages changed the timing of seed 6 in the test of [K221](k221-fetch-waits-on-lossy-link.md). It was not run on real agents.

**Symptom.** A node behind lossy uplinks masked a returned owner for over 20 s, although it had a healthy path to that owner.

**Cause.** The node sent its request just before it counted the owner as alive. A request for a dead or a current owner set no deadline for a stall, and the
owner's return started no pass over the fetches. So nothing looked at the request until its timeout of 20 s.

**Fix.** Every outstanding request is examined after 3 s, and then every 3 s. As before, only one for a masked owner makes its link count as slow.

**Cost.** Further passes over the fetches while requests are outstanding for over 3 s.

**Test.** `node_whose_uplinks_answer_no_fetch_fetches_a_masked_owner_from_that_owner` fails without the fix, with the message sizes of this commit.
