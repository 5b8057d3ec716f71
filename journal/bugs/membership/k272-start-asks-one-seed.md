# K272: a start with an empty disk asked only one seed

**Found by** a model, with simulator seed 247031936, once a link fault elsewhere no longer suspended the check of a first table.

**Symptom.** A server with `bootstrap` lost its disk behind a cut, and founded a second fleet. Just as the cut healed, another server started with an empty disk
and joined it. That server was fresh without its rows, although another of its seeds was running and held them.

**Cause.** A start dialed one random seed at a time, and stopped at the first fleet (`dial_contacts`). That fleet knew of no earlier run, so no quorum was needed.

**Fix.** A start with neither a stored neighbor nor a link dials up to eight seeds at once. It asks each connected seed that its link map lacks for that seed's map.
The name check and the first table wait for those maps, until 3 s after the first one.

**Cost.** Up to eight connections for each new server instead of one. A seed that is silent delays nothing, whereas each draw of a dead seed used to cost 300 ms.

**Silent seeds.** The start could still end before any seed of the right fleet had connected: in the simulator, with the founder in ewr, the server in iad and the other seed in ams or syd.
A host name that resolves late had the same effect. Up to that moment the server has the same inputs as a new one with a dead seed, so since 0.4.0 it waits until 1 s after its start
for each seed that the link map lacks. That delays every new server whose `join` has an outdated address. A seed that is silent for longer is a holder out of reach (K13).

**Tests.** `empty_disk_recovers_from_its_second_seed_although_the_first_has_founded_another_fleet`, `empty_disk_recovers_from_a_seed_that_connects_after_the_first_seed_has_answered`
and `only_a_silent_seed_delays_a_new_server_and_by_one_second`.
