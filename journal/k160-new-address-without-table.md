# K160: a quick restart at a new address without a table ends the server's routes

**Found by** a model, with the simulator's `address-change` faults. It is open, and was not run on real agents.

**Symptom.** An agent restarts within milliseconds, on the same boot, at another address and without its table. About 7 s later every peer
drops its routes, until the start has finished.

**Cause.** Since [K11](k11-copied-configuration.md), only the table or a bound address proves that the previous process has ended. Without either, the start waits for its death.

**Why it is not fixed.** A clone in another container of the same host has the same boot ID, the same disk and no table. If the original is
paused for 4 s, its peers see the same silence too, and the clone must not join. Joining between those 4 s and the death would leave about 2 s for
the whole start. That was not built.

**Test.** `quick_restart_at_another_address_without_a_table_changes_no_route` is expected to fail. The simulator counts such a restart as a long outage, like a reboot.
