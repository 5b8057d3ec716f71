# K165: two hubs with one name split their region's flooding

**Found by** a model, with the simulator's `duplicate-name` faults, in about 1 seed of 2,000.

**Symptom.** A clone of a region's first hub has joined behind a cut or during a restart. After the heal both run for over 10 s, and
other owners' changes reach a part of the region only by anti-entropy.

**Cause.** Each node has a parent with the hub's name, so the two trees look like one, and nothing is flooded between them. The records by which the
namesakes find each other also cross only by anti-entropy, which took 15 s for one of the three exchanges.

**Fix.** Hellos name the root with its incarnation, so a link between the two trees carries all items.

The test's trace showed a second fault. A peer closes each connection of one namesake while it prefers the other's. The link had already worked at the dialer, which
therefore redialed without a backoff, 1,000 times a second for each peer. A successful dial now delays the next to its address by one backoff step.

**Cost.** 9 bytes in each hello.

**Test.** `one_of_two_namesakes_in_one_region_exits_within_ten_seconds_of_a_heal`, which took minutes with the redials.
