# A rebooted region's return stalled every agent at once

**Found by** a model that tested the programs with large tables.

**Symptom.** Twenty hosts with 250,000 rows each rebooted together. Writes on all other agents waited for 5 to 7.5 s, and their tables
turned stale.

**Cause.** The first epoch after a reboot unroutes all of its owner's rows in one commit. The input handler did that for every
announcement in the socket before the next heartbeat or renewal.

**Fix.** Such an epoch needs the [pass budget](k39-purge-stalls-every-agent.md), whether it arrives by announcement or by fetch.
Without budget the owner is masked and fetched, and the reply waits in the merge queue while other replies pass it.

**Rejected, by reasoning.** Postponing the epoch without masking keeps the instances of the previous boot in fresh answers. Making all
merges wait for the budget delays stops.

**Cost.** With millions of rows, the last of the rebooted owners stays masked for some seconds longer.

**What remained.** One owner was still one step. The script's longest write took 0.8 to 1.0 s in three runs. In a fourth, at low priority
and a load average of up to 85 on 32 cores, it took 2.4 s, above the script's limit of 2 s. That run was not traced. No lookup failed in any.

**Slices.** On 8 cores that step [exceeded the limit](../../measurements/k40-on-8-cores.md). The owner is hidden while its standings are outdated, so the pass now lists the rows that leave
the routes, and commits 8,192 of them in each turn of the state machine. A last scan finds whatever has changed meanwhile, so no other input has to wait, and a merge leaves the standings to it.
The two scans are still one step each. So are a move between regions, a merge, and standings that route rows again.

**Tests.** `rows_of_a_rebooted_owner_are_hidden_at_once_and_unrouted_in_slices`, `reboots_of_large_owners_are_applied_with_pauses_between_them`, and `tests/faults/capacity/reboot_of_a_region_stalls_every_agent.py`.
