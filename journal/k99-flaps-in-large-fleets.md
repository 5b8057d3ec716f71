# Flaps in very large fleets were never traced

**Open, not reproduced.** Found by the models that ran the testbed. Each run needed many machines, so there is no test.

| Run | Observation |
| --- | --- |
| [10,000 agents, 100 restarted](ten-thousand-agents.md) | 6,417 flaps, with 166,000 socket drops and a host 90% busy |
| [2,000 agents started at once, 200 on each host](cold-start.md) | No host was ready in 37 s |
| [3,000 agents, a heal after ten minutes](figures-0.1.0.md) | 282 flaps, with a detector that has since been replaced |
| [3,000 agents, run 2](testbed.md) | 2,011 lookups passed over a running instance, with a restart shortcut that has since been removed |

The first two ran on busy processors, so [discarding old data](k97-deaths-under-cpu-overload.md) may help. That is not measured.
