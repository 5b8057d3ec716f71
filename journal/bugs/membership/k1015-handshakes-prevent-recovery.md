# K1015: a region without spare CPU time never recovered from an outage

**Found by** a model that cut all paths of 120 agents on one core for 12 s.

**Symptom.** 136 s later most agents still had no fleet, and key exchanges filled the core.

**Cause.** A node without a link dialed about 20 addresses a second. A saturated host could not finish a handshake within 2.5 s or answer a hello within 1.5 s, so the work was lost and repeated.

**Fix.** A node that has been late for three seconds of five spaces its dials by its lateness, does not widen its search for uplinks, and waits longer for handshakes and hellos.
So the rate falls until the host keeps up. A single pause does not count, since the node must then dial at once. [late-nodes.md](../../design/late-nodes.md) has the figures.

That alone healed 110 of the 120 agents in 45 s, and all of them in only one run of four. The lowest ranks, which everyone dials, kept 3 MB of abandoned attempts in their sockets and answered each.
Once a socket has had a backlog for 1 s, a round of reading now answers one attempt and ignores the others. Refusing all would keep joiners from a seed that is busy with data.

**Still open.** In one run with both changes, all agents had all rows after 133 s, but five still masked or missed a member. The core stayed saturated. An untested guess is that
the requests for overdue heartbeats keep it so.

**Tests.** `old_backlog_of_attempts_causes_few_key_exchanges_and_blocks_no_later_attempt`, `late_hosts_dial_slowly_during_an_outage_and_recover`, and `region_on_busy_host_never_recovers_from_outage.py`.
