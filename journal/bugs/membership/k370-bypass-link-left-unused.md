# K370: a delayed fetch did not use its new direct link

**Found by** the model that fixed [K272](k272-start-asks-one-seed.md), whose change gave an existing test other random draws.

**Symptom.** A node behind lossy paths to both hubs dialed a masked owner, and asked it only 3 s after the link worked. The owner was still masked 15 s after the heal.

**Cause.** The repeated request chose a source again. `find_bypass` dropped the owner from the delayed ones if that neighbor did not count as slow yet.

**Fix.** A delayed owner is asked over its direct link, unless that has stalled too. Every second request from the fourth on still goes to another neighbor.

**Cost.** A fetch that has stalled once stays with the owner, also if a neighbor in the region could serve it.

**Test.** `node_whose_uplinks_answer_no_fetch_fetches_a_masked_owner_from_that_owner` failed in seed 4 without the fix.
