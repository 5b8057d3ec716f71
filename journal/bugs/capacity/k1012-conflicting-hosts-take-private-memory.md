# Conflicting hosts took 900 bytes each on every agent

**Found by** a model that tested the limits of 0.4.0.

**Symptom.** A million hosts that two apps listed took 917 MiB of private memory on a bystander, under no budget.

**Cause.** Each such host had its own `BTreeMap` of claims, whose first node has room for eleven names of 64 bytes.

**Fix.** One map holds the claims of all hosts, and each app's name once. A claim takes less than its host is [charged](../../design/host-index-backlog.md), so the table's limits bound it.

**Tests.** `conflicts_take_no_more_private_memory_than_their_hosts_are_charged`, and `conflicting_hosts_take_private_memory_of_every_agent.py`.
