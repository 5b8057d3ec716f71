# A mute on a region's hubs blocked repair for other servers

**Found by** three models that tested the programs, independently of each other.

**Symptom.** Both hubs of a region muted an owner. A third server, which had muted nobody, was cut off for 3 s while that owner
stopped an instance. It still gave a fresh route to the instance two minutes later.

**Cause.** A mute did two things: it hid the owner's rows, and it stopped their replication on that node. Repair runs only between
neighbors, so a server whose neighbors all muted the owner had no source.

**Fix.** A mute now changes only what the node shows. `OwnerState::accepts_rows` no longer reads it, so the node applies, fetches,
confirms and serves the owner like any other. The special cases in epoch entry, head queries and `set_muted` are gone.

**Rejected, by reasoning.** Serving the frozen copy would hand out rows without their later stops. Dialing the owner directly fails
when it is dead.

**Cost.** A mute no longer saves CPU time or table space. The receiver budgets still bound a faulty owner.

**Tests.** In `tests/faults/`: `mute_on_hubs_blocks_repair_of_other_servers.py`, `mute_on_hubs_blocks_repair_for_region.py` and
`mute_on_hubs_blocks_repair_for_their_region.py`. In `crates/zroute/tests/agent/`:
`muted_owner_is_unrouted_on_one_agent_only_and_still_replicated`, which used to assert that the muting agent lacked a row.
