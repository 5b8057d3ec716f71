# Where the time goes

**The question for 80 hosts.** One machine holds 56 agents, whose tree has two levels and whose per-member state fits a cache. With 3,000, is each
phase limited by the agents' CPU time, by a few slow nodes, or by waiting for other nodes? Which functions take the time there?

**The question for 20 hosts.** That run collapsed. 1,500 agents with 75 on a host track as many members on each host. Do they collapse too, does 0.3.0,
and which messages and timers multiply?
