# K1005: a clock that was corrected after the start expired that process's checkpoint

**Found by** a model that started an agent 4 days behind, and then corrected its clock.

**Symptom.** After a reboot with the right time, the checkpoint had no row.

**Cause.** Pages expired by the Unix time at the start plus the uptime.

**Fix.** They expire by the later of that and the wall clock, which the driver reports each second. A step ahead brings the next rewrite forward by as much.
A step back is ignored, since a late expiry loses no row.

**Test.** `clock_corrected_after_start_expires_the_checkpoint.py`.

## U6

[Its fix](u6-clock-expires-checkpoint.md) has since deleted the expiry, and this rule with it. The earlier reasoning follows.

A clock that is wrong by `retention` at the reboot itself, or for all of the run before it, still decides which pages are used. `clock_ahead_at_reboot_expires_the_checkpoint.py` shows it.
These designs were reasoned through, and none was built:

| Design | Obstacle |
| --- | --- |
| No expiry on the original disk | A server that returns after a month makes conflicts of the rows of every name that was reused |
| Expire only if the owner's start time agrees, when its replica is attached | After a reboot of the fleet, the replica is attached by a stored member, which has no start time. That is the case in which the checkpoint matters |
| Expire only if the owner's `last_writer` is of another history | The same, and a new server that has not written looks like an owner with an empty disk |

A fix must keep the replica from peers until the owner's own record arrives, or put into a writer's record whether the fleet knew the name.
