# K40 on 8 cores

**Question.** On 8 cores, one write of `reboot_of_a_region_stalls_every_agent.py` takes 2 to 3.1 s, against its limit of 2. Does it wait for a core,
for the disk, or for the agent's own pass? The script's 23 agents hold 5 million rows each, and the answer needs the same machine with 8 and with 32 cores.
