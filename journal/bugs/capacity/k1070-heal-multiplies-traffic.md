# K1070: the heal of a busy region moved 24 to 94 times the missed bytes

**Found by** a model that healed a cut of 300 of 3,000 agents, and then of 24 agents on one core.

**Symptom.** 1,329 MB entered the region for 14 MB of rows, and fresh changes took 20 s.

**Cause.** Nodes that were busy with the catch-up answered late. Their neighbors replaced the links, became hubs, dialed the owners for their own copies and subscribed to standby links.
Each of those made more nodes late.

**Fix.** Reported lateness and a catch-up extend those timeouts, and postpone the bypass of a link. [late-nodes.md](../../design/late-nodes.md) has the options, figures and costs.

**Still open.** The script's fresh changes take 2.1 s against its limit of 2 s, and among 3,000 agents the heal takes twice its target.

**Tests.** `cpu_shortage.rs` in the simulator, and `heal_of_busy_region_multiplies_inbound_bytes.py`.
