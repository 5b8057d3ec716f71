# Checkers that changed during the sweeps of 0.4.0

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| Healthy routes | Any past stop of the owner justifies a mask near a fault | Within the last second, the observer has not shown an overdue stop, or a write before one | Stricter. A stop in a bulk write or from before a start needs all earlier versions. A write since the last convergence whose value a later one replaces or repeats counts as unshown |
| Stops (P6) | No check of boots after a revert | It resumes at convergence, without the boots since the snapshot | Stricter |
| Table migration | No deaths, monotonicity or delete bound | All three, in a unit test of the migration | As in 0.3.0 |
| Answers | A row counts as running from the owner's acknowledgment of its repeat after a reboot | From the moment at which the observer shows that version, and at the latest after 2 s | In seed 7062424 the check failed 9 ms after the write, on a node 148 ms away. No other write is judged in transit. `first_write_after_a_reboot_counts_from_its_arrival` plants a violation just after the arrival |
| Propagation (P3) | A node that has published its table must list the write | Until it is first fresh, it may instead hold the row under a mask | A resumed table unmasks no owner before then, and its answers are stale. Seeds 7000380 and 9000532. The limit of 20 s for the start stays |
| Stable components | Only a host that has lost its disk can be undiscoverable | Also one with a new address, under the same condition: no running host in reach has its address, and it has none of theirs | In seeds 10040134 and 10047655 its only peer in reach was a copy of a memory, at an address that nobody knew. A restored snapshot no longer counts as knowing a later address |
| Stable components | A paused host is a contact of a start | Only during the first 4 s of its pause | In seed 10048794 the only seed of a server with an empty disk and a new address stayed paused, which is K100 |
| Durability (P1) after an exit for a duplicate name | Its exemption for a failed holder never applied, since convergence erases the outages first | Exempt only if every host that the process could reach at its exit has lost its table since | In seeds 10048437 and 10055631 the only such host lost its disk, which is K27. K710's seed and test are not exempt |
| Propagation (P3) | It applies to an undiscoverable host | From 10 s after that has ended | In seed 10053319 two hosts were alone, and neither had the other's address |
| `name_that_stays_alive_at_another_address_fences_the_node` | | It passes the new parameter | The assertions are the same |
