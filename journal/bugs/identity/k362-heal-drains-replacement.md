# K362: a heal drains the replacement of a removed server

**Found by** a model that checked histories of clients' requests.

**Symptom.** A server is drained across a cut and shut down. The other side removes and replaces it. At the heal the replacement is drained.

**Cause.** The removal does not cover a drain that its agent has not seen, and the replacement recovers it like one that its disk has lost.

Had the drain followed the removal, it would be [K351](k351-removal-purges-later-drain.md) on a rebooted host, and would have to stay. Only wall clocks separate the two.

**Fix.** A removal has the time of its agent's clock. A drain state's sequence is already a time. Before its first epoch, a replacement moves its disk's drain state
to 1 s before the removal, so it wins over an earlier hidden drain and loses to a later one. A time in the replacement's future proves a wrong clock, and is ignored.

| Rejected, by reasoning | Why |
| --- | --- |
| Let the removal cover all drain states up to its time | Holders would purge by a clock, which [has lost acknowledged writes](k340-removal-purges-by-age.md) |
| Use the time of the replacement's start | It would supersede a drain that followed the removal |
| Compare the times at the heal | A replacement with its clock behind would discard its own drain after a disk loss |
| Move the drain state as soon as the removal arrives | The start may yet find that the name has outlived the removal |

**Cost.** 8 bytes in each removal. One case is worse: a drain that follows the removal is lost if the remover's clock is ahead of the owner's by over 1 s more than
their interval, the owner loses its disk, and its name starts before the heal. As for write times, an agent's clock is the wall clock at its start plus its uptime.

**What remains.** A drain from the last second before the removal, or from a clock that is ahead, still passes to the replacement. A heal before the replacement's start
revokes the removal, which must be repeated.

**Tests.** `tests/faults/identity/heal_drains_replacement_of_removed_server.py`, which failed without the fix. In the simulator: `replacement_ignores_a_hidden_drain_from_before_the_removal` and
`replacement_recovers_a_hidden_drain_from_after_the_removal`. `replacement_recovers_a_later_drain_if_the_clock_of_the_remover_is_ahead` is expected to fail.
