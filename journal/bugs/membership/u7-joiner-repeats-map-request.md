# U7: a joiner requested the whole link map every 400 ms

**Found by** a model that read the code after 13 of 256 hosts had not started among 10,000 agents. That these two defects stopped those hosts is not shown.

**Cause.** A joiner sent a digest in each round, also while the last answer was on its way. A slow seed queued a whole map for each, and closed the link at 32 MiB.
Besides, a storm of records delayed a node's next one by 10 ms for each member, which is 100 s among 10,000.

**Fix.** A joining node has one digest outstanding on each link, for up to 60 s. The channel is reliable and a member answers every digest, unless it has just answered one.
A storm delays a starting node's record by 10 s at most.

**Options.** A repeat after 5 s would still queue nine copies behind a map that takes 45 s. A seed could ignore digests while its queue holds an answer, which would also cover joiners of 0.4.0,
but it would drop those of ready nodes during a heal. The cap of 10 s for all nodes would triple the rate of a storm among 3,000.

**Tests.** `joiner_requests_no_link_map_while_one_is_on_its_way`, and `storm_among_10000_members_delays_a_starting_node_for_ten_seconds`.
