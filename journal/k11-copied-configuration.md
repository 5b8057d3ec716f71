# A host with a copied configuration unrouted the original

**Found by** a model that tested membership.

**Symptom.** While a clone with the same `node` and `advertise-addr` ran under a supervisor, 96% of the other servers' answers for the
original's app were fresh and empty.

**Cause.** The name check took an equal address as proof that the previous process had ended. Each clone process opened an epoch
with its own boot ID, and kept the original from opening the one that would repair it.

**Fix.** Link records carry the boot ID. An address is proof only within one boot, and only if the new process has bound it. Every
other start waits until peers report the death. An unverified death, as from a peer that has just restarted, no longer cancels
another peer's report that the process lives.

Dropping the proof by address altogether was rejected: every start after a deleted or damaged table would then end the server's routes.

The first version made a rebooted agent exit when its only peer paused, and so presumed the predecessor alive for 12 s (seed
202106273). The exit now also needs a heartbeat of the other process.

It also let a clone join through a rebooted seed, which reported every member as dead during its own wait. A waiting node now answers no
digest, and a starting one verifies no death for a name check (`namesake_passes_name_check_when_seed_reboots.py`).

**Cost.** After a reboot, the agent is ready no sooner than 7 s after the previous one ended. Behind address translation, that also
holds for a start without a table in the same boot.

**What remains.** A clone whose peers all count the original as dead, or have just restarted, still joins. The later process exits once the two meet.

**Tests.** `clone_that_advertises_the_address_of_the_original_changes_no_route`, and `copied_configuration_unroutes_original_server.py`,
also with `--same-boot`.
