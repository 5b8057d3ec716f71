# Where the time goes

**The question for 80 hosts.** One machine holds 56 agents, whose tree has two levels and whose per-member state fits a cache. With 3,000, is each
phase limited by the agents' CPU time, by a few slow nodes, or by waiting for other nodes? Which functions take the time there?
