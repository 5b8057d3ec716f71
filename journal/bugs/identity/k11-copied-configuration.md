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

A clone still joined at once through a seed that had just restarted and found no member yet. A start without a table, on a disk that was
not written at this address, now needs the map of a ready neighbor without an unverified death of its name. That cannot be required without a
bound, since in a cold start no neighbor is ready before this node has joined. So six maps, which take about 2 s, suffice too. A bound of 4 s
failed `first_table_waits_for_a_holder_that_appears_after_the_first_epoch`: a server with `bootstrap` gives its seeds only 3 s. Those now count from their first answer.

**Cost.** An empty or restored disk joins a cold start 2 s later. After a reboot, the agent is ready no sooner than 7 s after the previous one ended. Behind address translation, that also
holds for a start without a table in the same boot.

**What remains.** A clone joins if no peer that it reaches hears the original. It then has the same inputs as a replacement of a dead server,
which must join. When the two meet, the later process exits. The other's rows are unrouted until it has opened a new epoch, and then all return.
That took 3 s, for which it waited that one of the two exits. The [handover](k18-replaced-server-undoes-stops.md#a-restarted-original) now ends that wait, which leaves 240 ms in the simulator.
To remove the rest, peers would have to ignore another boot's record and epoch until the first process had failed to outbid them. That delays the end of a rebooted host's routes, and was not built.
`clone_that_has_joined_across_a_cut_changes_no_route_at_the_heal` is expected to fail.

**Tests.** `clone_whose_only_seed_has_just_restarted_changes_no_route`,
`clone_that_advertises_the_address_of_the_original_changes_no_route`, and `copied_configuration_unroutes_original_server.py`,
also with `--same-boot`.

**In 0.4.0.** [The live boot](../../design/live-boot.md) ended the case of one copy. It returned for 160 ms once a new data directory announced its writer without a write, since peers took any
writer of another boot for a reboot. Only a change counts now.

Eight copies remain open. In 12 runs at a load average of about 50, ten ended in 2.2 to 6.7 s without a lost route. Two took 8.8 and 14.5 s, with stale and empty answers.
Not tried: keep the live boot for as long as heartbeats name it, in place of the 1 s in which the original must outbid all copies.

**Why no design avoids the rest.** An observer has confirmed the original, and has a heartbeat of it that is under a second old. It then gets a change by a writer of another boot, which follows all known writers.
In one execution a copy has written just as the cut heals. In the other the server has rebooted and written while the observer's virtual machine was suspended, so that heartbeat only seems recent. The inputs are equal until the next packet
of the original, or the next comparison of clocks. Keeping the routes shows the new boot's write beside the dead instances of the old one in the second execution. That was [built, and failed in seed 31100238](../../design/live-boot.md#copies-k11).
Ending them unroutes a healthy server in the first, until the copy's exit. With several copies that moment recurs for each, but their failures 5 s after the heal were not traced.
