# A start with an empty disk asks only one seed

**Found by** a model, with simulator seed 247031936, once a link fault elsewhere no longer suspended the check of a first table.

**Symptom.** A server with `bootstrap` lost its disk behind a cut, and founded a second fleet. Just as the cut healed, another server started with an empty disk
and joined it. That server was fresh without its rows, although another of its seeds was running and held them.

**Cause.** A start dials one random seed at a time, and stops at the first fleet (`dial_contacts`). That fleet knew of no earlier run, so no quorum was needed.

**Fix.** None was tried, for lack of time. A start without stored members could dial all its seeds at once, and wait for those that connect.

**Test.** `empty_disk_recovers_from_its_second_seed_although_the_first_has_founded_another_fleet` is expected to fail.
