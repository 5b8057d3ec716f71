# K165: two hubs with one name split their region's flooding

**Found by** a model, with the simulator's `duplicate-name` faults, in about 1 seed of 2,000. It is open, and was not run on real agents.

**Symptom.** A clone of a region's first hub has joined behind a cut or during a restart. After the heal both run for over 10 s, and
other owners' changes reach a part of the region only by anti-entropy.

**Cause.** Each node has a parent with the hub's name, so the two trees look like one, and nothing is flooded between them. The records by which the
namesakes find each other also cross only by anti-entropy, which took 15 s for one of the three exchanges.

**Why it is not fixed.** Hellos name the root without its incarnation. Adding that, and comparing link maps at once where it differs, should end the split. It was not built.

**Test.** `one_of_two_namesakes_in_one_region_exits_within_ten_seconds_of_a_heal` is expected to fail.
