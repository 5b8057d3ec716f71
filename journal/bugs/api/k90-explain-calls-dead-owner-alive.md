# `explain` called a dead owner alive

**Found by** a model that tested the status page and the command line.

**Symptom.** After a restart with all peers paused, `zroute explain` said that an instance's owner was alive, while `zroute members` showed it dead.

**Cause.** A restarted agent keeps every owner's routability until it has caught up, and the reason was derived from that alone.

**What failed.** The first fix changed only the text of the reason. Another model then found that `explain` still exited with 0, and that listings had
`routable: true` with no mark, 20 s after the owner's death.

**Fix.** While the table is stale, listings, explanations and the app search treat every other owner as masked. Watches keep the routes, since they report
that they are stale. It costs one check of the table's age for each owner.

**Tests.** `agent_that_starts_alone_keeps_the_routes_of_its_fleet`, and `stale_agent_lists_dead_instance_as_routable.py`, which fails with only the first fix.
