# A server with an empty disk and no running seed starts late or never

**Found by** the simulator.

**Cause.** Such a server has no address that answers, so it can only be dialed. The fleet dials dead members in turn, and nobody else.

**Why it stays open.** For a new or removed server, neither side has a working address of the other, so no protocol over unicast connects them.
For a dead member, the delay is the length of one rotation of the probes. Faster probes were not built: each one that is in flight
when a cut heals becomes a surplus link.

Since a cold start [keeps the dead members](../recovery/k13-start-without-quorum.md), all of them are probed afterwards. Before, only 64 stored addresses were.

**Tests.** `new_server_joins_although_its_seed_is_down` is expected to fail.
`hubs_find_a_member_with_an_empty_disk_within_one_probe_of_each_dead_member` bounds the delay.
